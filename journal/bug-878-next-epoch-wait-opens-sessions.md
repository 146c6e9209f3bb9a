# Bug 878: a wait for the next map epoch opened a session with every monitor

Found by a tester, as a regression from [bug 667](bug-667-monitor-fault-resets-sessions.md). 40 clients in the loop of the guide, `wait_for_map(min_epoch=epoch + 1)`, used all 160 sessions of their tenant's quota.

**Cause.** Every awaited epoch was taken to exist, so a monitor that did not send it within 200 ms was taken to be faulty.

**Fix.** A `wait_for_map_epoch` for the epoch after the map's asks a further monitor only while its own leaves a request unanswered, for 200 ms plus twice its last latency.
It stops at the first that accepts a connection, because no monitor answers during an election. A message's `min_map_epoch`, and a wait for a later epoch, are treated as before.
The 40 clients now keep 40 sessions.

| Option | Result |
| --- | --- |
| Only messages ask further monitors | A wait for a committed epoch would again last for the whole failover from a paused monitor. Not built |
| Every wait asks one further monitor | Two sessions for each such client, permanently. Not built |
| Ask further monitors while the own one is silent | Chosen |

**Cost.** A wait of over 200 ms sends one more subscription for each epoch. If the next epoch exists, a paused monitor delays it by 0.4 s instead of 0.2 s, or by up to a status interval more if the wait began before the pause.
A monitor that lags or is isolated still answers for about 1 s, and this wait gains nothing until then. That is the open part of [bug 736](bug-736-lagging-monitor-relays-verdicts-late.md): the process cannot know that the epoch exists.

Beside one or two isolated or paused monitors of five, a tester measured up to 1.5 s for this wait, against 0.05 s before the fix and 4.9 s in 0.5.0 (one run of five faults each).

**Tests.** The three tests of `MapSubscriberTest` that wait for the next epoch, and `EpochWaitTest.ClientThatWaitsForTheNextEpochKeepsOneMonitor`.
