# Bug 770: a revoked administrator can force a recovery on monitors that have lost the revocation

**Found by** `test_forced_recovery_keeps_a_revocation`, in the case where only monitor.0's credentials still have the revocation. It failed in 2 of 9 runs of the full suites.
With 12 copies at once, it failed in 5 of 12 runs and later in 1 of 12, and in 0 of 24 on cbf51342.

**Cause.** Monitor.0 refuses the revoked key, so the command names only the other two, which are a majority. They learned of the revocation only from monitor.0's announcements, and nothing ordered those before the command.
In the log of a failed run, monitor.0 listened 0.42 s before the recovery. It had dialed nobody, because since [bug 740](bug-740-second-process-disconnects-a-needed-voter.md) an empty monitor first asks for the others' statuses, which took 0.55 s.
So that fix widened a race that release 0.5.0 also has, for example during a reconnect's backoff.

**Fix.** `RecoveryGate` holds each request of `monitor recover` until its monitor has dialed every other member as a client. A monitor sends its revoked keys to each new client, also in release 0.5.0, so no message changes.
The answers are reports, as in [bug 744](bug-744-revoked-monitor-revokes-keys.md). A request never uses a query that started before it arrived, except that a session reuses its own for 10 s, for the command's second round.

| Option | Result |
| --- | --- |
| Let an empty monitor dial at once | Rejected on paper. It brings back bug 740, and leaves the race |
| Wait for an announcement of each monitor that the command names | Rejected on paper. The revoked administrator chooses those names |
| Wait for an announcement of each member whose port accepts a connection | Rejected on paper. A `failed` monitor announces nothing, and would block every recovery |
| Ask each member on a new connection | Chosen. It waits for no backoff, and any running monitor answers |

**Limit.** A member that refuses the connection, or is silent for 2 s, is ignored. A recovery exists for members that do not return, so it cannot wait for them.

**Tests.** The three `RecoveryGateTest` cases deliver no message of monitor.0, and fail without the gate. The test of real processes is as strict as before, and passed 60 of 60 runs with 12 copies at once.

**Cost.** `monitor recover` takes 2 s longer if a member is silent, so its `--timeout` must exceed that. Its first round now asks the monitors in parallel, so that those waits do not add up.
