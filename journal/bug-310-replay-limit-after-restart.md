# The first messages to a restarted daemon were limited like a replay

**Symptom.** In `failover`, each restart's worst second was [155 to 285 ms slower than on 0.4.0](failover-baseline.md).

**Cause.** A peer that is dead for 3 s counts as an outage, and that record outlived the session. So the first connection to the new process got a `ReplayLimiter`
if more than 16 KiB waited for it. The limiter starts at 2 KiB and grows only with TCP's acknowledgements, so one write of 64 KiB needed many of them.

A trace of 26 daemons on two busy CPUs shows it. Cells are the time for which the connections of the six slowest writes were in the state `replaying`, in one run each.

| The daemons were dead for | 0.4.0 | With the limiter |
| --- | --- | --- |
| 1 s | Under 1 ms | Up to 10 ms |
| 4 s | Up to 8 ms | 98 to 192 ms, for one connection of each write |

**Fix.** A new session forgets the outage, unless the application closed the previous one: then the same stuck peer is behind it.
[Connecting before traffic](connect-before-traffic.md) also removes most of these writes.

**Test.** `LivenessTrackerTest.OutageOfAPeersPreviousProcessLimitsNoReplay`.

**Wrong guesses.** The dial backoff of bug 205 was the first suspect, but three alternating runs before and after it showed no difference. A workload shortened to
an outage of 2 s hid the bug, because that is below the limiter's threshold. The fix alone was not measured at full size.
