# An outage raised a daemon's timeout for its monitor

**Found by** a model's review of the fix for bug 203, before its release.

**Symptom.** All five monitors are unavailable for 9 s. Seconds after their return, two of them pause, or one is cut from the others. Healthy daemons are then marked down for `silence`,
if no other host has contact with them.

**Cause.** The timeout was twice the delay of the latest answer. The first answer after an outage has the whole outage as its delay, so the timeout became 16 s. The leader waits for 8 s.

**First fix.** The timeout follows the smaller of the last two delays. An outage makes one answer late, and an overload makes each one late.

Each row has 540 runs of the cluster simulator, with two paused monitors: three topologies, three kinds of outage and 60 seeds. In 180 of them, the daemons have no witness.

| Timeout | Runs with a false mark-down | Longest unhealthy time, s |
| --- | --- | --- |
| 2 s, as in 0.4.0 | 0 | 5 |
| From the latest delay | 87, all without a witness | 20 |
| From the smaller of the last two | 0 | 5 |

**A wrong guess** was that one paused monitor would suffice. Its connection times out after 6 s, which also changes the monitor. Three runs on real processes showed only daemons that were
unheard for 4 to 5 s instead of 1.5 s. A monitor that keeps its connections and has no leader costs the whole timeout.

**Test.** `MonitorFaultSoonAfterAnOutageMarksNoDaemonDown`.

## The second fix

A daemon's first answer still counted alone, so the same false mark-down could follow a slow boot. Measurements then showed that [a simultaneous boot](bug-203-simultaneous-boots.md)
does not need the adaptive timeout. It is deleted, and the timeout is 2 s again. `MonitorFaultSoonAfterASlowBootMarksNoDaemonDown` failed before that.
