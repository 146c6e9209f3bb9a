# Bug 923: one short outage slowed the next failovers

**How it showed.** In `repeated-faults`, a cut of 0.5 s was flagged within 0.2 s, and each later fault only after 0.9 s or more.

**Cause.** The probe timeout is twice the longest recent delay, and only a delay above 1 s counted as an outage. The answers after a shorter cut raised the timeout of every peer for half a minute. The longer timeout then let the next outage count too.

**Options.** One cut of 0.5 s looks the same as one delay spike of a noisy network, which the timeout must learn. Only their frequency differs.

| Option | Why not |
| --- | --- |
| Ignore every answer after the timeout | A network whose delay rises at once would never be learned |
| A quantile of all delays | The limit on `PING`s leaves few samples, so the timeout would fall below the spikes |
| Ignore the peers that were flagged | A spike that is not learned is flagged too, and so stays unlearned |

**Fix.** An answer after the timeout counts only if it ends the third separate outage within 4 s. Waits that overlap are one outage. A delay within the timeout counts at once, as before, so a noisy network still raises it step by step.
The cost: a host that goes silent for longer than the timeout, less often than every 2 s, is flagged each time.

With 40 daemons on four cores, one run each, the time until every peer had the verdict, in ms:

| | Cut of 0.5 s | Pause of 1.5 s | Cut of 2 s | Power loss |
| --- | --- | --- | --- | --- |
| 0.5.1 | 160 | 1,424 | Never | 3,308 |
| Now | 170 | 167 | 184 | 199 |

**Tests.** `ProbeTest.TenthShortOutageIsDetectedAsSoonAsTheFirst` and `ProbeTimeoutTest.OverlappingWaitsAreOneOutage`. `TimeoutFollowsRecentDelays` required that one outage raise the timeout. It is now `TimeoutFollowsFrequentDelays`, and has three.
