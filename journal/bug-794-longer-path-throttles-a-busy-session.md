# One rise of the round trip throttled a busy session

Found by a tester of the fix of [bug 773](bug-773-overloaded-link-never-reconnects.md), which introduced it.

**Symptom.** The round trip rose from 0 to 1 s under 300 kB/s for each session, over BBR. Messages waited 16 s instead of 5 s. Over 40 s, 56 of 300 messages a second arrived, against 179 in 0.5.0.

**Cause.** Any connection took such a rise for congestion, and started a `ReplayLimiter`. That shrinks the window to 8 KiB before it accepts a standing delay, and then grows as slowly as a shared queue requires.

**Fix.** That start is undone: only an outage starts the limit, as in 0.5.0. The fixes of bugs 772, 774 and 775 remain.
The limiter also no longer counts a write's wait for TCP's own window as a queue: its measurement of the round trip is capped at TCP's mean plus four deviations.

**Cost.** Bug 773 is open again. Without an outage, nothing limits the queue of an overloaded link. Three tests became four expected failures, and one now starts with an outage.

**What remains,** by reading: a limit that an outage starts on a path that has become longer lasts as long as that delay, and can have these symptoms.

| Attempt to keep the start | Result |
| --- | --- |
| Restore the earlier rate whenever a reduction to a third leaves the delay unchanged | A simulated shared queue rose from 0.9 s to 2.8 s, and to 4.7 s on another link. The other limited connections fill what one gives up, so the delay looks unchanged |
| The same for a connection's first reduction only, with the cap | The simulated queues stayed. The tester's script passed with 6.8 s and 139 messages a second, but one of its three sessions fell back to about 40. [Bug 799](bug-799-longer-path-delays-large-requests.md) still failed |

**Tests.** `ReplayProgressTest.BusySessionKeepsItsRateWhenItsPathBecomesLonger` and `ReplayLimiterTest.WaitInTheSocketDoesNotProlongTheCongestion`.
