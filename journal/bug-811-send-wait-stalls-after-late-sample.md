# Bug 811: `send_wait` stalled for 9 s while its receiver was idle

Found by a tester, a model. A regression from [the receiver's report](queue-report.md). For a receiver that confirms groups of 100, three groups took 1.2, 9.0 and 10.1 s.

**Cause.** The sample included the wait that the waiters' limit had caused. So it cut that limit below the group size again, and raised the timeout for the next stall to 9 s.

**Fix.** A sample during which a stall has raised the waiters' limit changes neither that limit nor the timeout, and the timeout of a waiting sender is at most 3 s.
A later sample can still be late, if the receiver needs long for a batch. If the receiver then stalls again at once, the earlier limit returns and no sample cuts it for a minute.
The script's groups take 1.2, 0.000 and 0.000 s.

**What failed.** A floor of twice the largest step of progress misses, by reasoning, a receiver that collects a batch and confirms its messages one by one.

**Cost.** Two real stalls, of which the second begins before four times the first one's limit has completed, also keep that limit for a minute. A third one ends that ([bug 842](bug-842-repeated-stalls-raise-the-limit.md)).

**Test.** `AdmissionTest.WaitingSenderStallsOnlyOnceForAReceiverThatConfirmsWholeGroups` fails without the fix.
