# Bug 816: the overload of a slow parallel worker was refused late

Found by a tester, a model. A regression from [the receiver's report](queue-report.md). 500 calls a second, of 1 s each and 64 at a time, waited for 13 s, against 2.6 s with release 0.5.0. **Partly fixed.**

**Cause.** A message was late only after three service times, because parallel work varies that much. The backlog grew meanwhile.

**Fix.** The report says how long the session's messages wait behind `max_requests_in_progress`. Above the target, that is a queue whatever the service time, so the window caps at once.
The longest wait fell from 10.4 to 4.6 s in the simulator, and from 12.2 to 5.5 s in the script, whose bound of 5 s it still misses. At two and three times the capacity it is 2.1 and 2.6 s.

**Open.** Until its first answer, a slow worker looks like a stalled one, for which nothing may be refused ([bug 691](bug-691-worker-stall-refuses-light-load.md)). The 500 calls of that second alone take 4 s.
Release 0.5.0 refused both.

**Cost.** Four more bytes in a `QUEUE_REPORT`, which no release has sent.

**Test.** `AdmissionTest.OverloadOfASlowParallelWorkerIsRefusedAfterItsFirstAnswers` fails without the fix.
