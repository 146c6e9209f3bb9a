# Bug 930: daemons that crash together with their monitor get no verdict

**How it showed.** The restart of a rack that contains a monitor delayed surviving writes by 0.5 to 1.7 s. With 60 daemons in five racks, and an outage of 2 s,
some daemons of each rack had no verdict until they had booted again, and 216 to 1,090 surviving writes were refused.

**Cause.** The verdict `crash` needs a monitor that has seen the daemon's connection close. A fifth of the rack's daemons were connected to the rack's own
monitor, so nobody saw theirs. After the leader's crash, the followers drop those notices too. The flag `unresponsive` did not help: a session without a connection has no
probes, and a refused dial was excluded from the flag's evidence, because it "has its own, faster rule".

**Fix.** A peer that is still up one probe timeout after it has refused a dial is reported like one with an unanswered probe. The leader's inquiry then
decides as always, so a daemon that answers the leader is not flagged. An ordinary crash has its verdict before that timeout, and causes no further report.

| Option | Why not |
| --- | --- |
| A monitor's crash counts as the close of all its daemons' connections | The leader would suspect a fifth of the cluster, which is busy changing its monitor |
| Report the refusal at once | Every ordinary crash would cause an inquiry, and an epoch more, in its busiest moment. It would save 100 ms here. Not measured |

| Five rack restarts, on four cores | All peers know, ms | Surviving worst-second p99, ms | Refused |
| --- | --- | --- | --- |
| Before | 2,261 to 2,378, by the next boot | Unbounded, because of the refusals | 216 to 1,090 |
| After | 255 to 344 | 222 to 310 | 0 |

That is about the time of a power loss, and well above that of an ordinary crash. Such a daemon is marked down later, for its silence.

**Test.** `UnresponsiveTest.DaemonsThatCrashWithTheirMonitorAreFlagged` fails without the fix for all eight seeds. The simulator's check that a flagged daemon has
failed a probe now accepts a refused dial too.
