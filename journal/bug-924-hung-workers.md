# Bug 924: writes waited for as long as a replica's handlers hung

**How it showed.** In `hung-workers`, surviving writes waited 4 s, and some were refused. One of six hung daemons was flagged.

**Cause.** The library answers probes beside a blocked handler, and `is_slow` leaves such a daemon out on purpose.

**Fix.** The daemon [notices that it has stopped replying](hung-daemons.md), and the leader flags it as unresponsive.

**Tests.** `HungWorkerTest` with real monitors, `ReplyWatchdogTest`, and `UnresponsiveTest.HungDaemonIsFlaggedUntilItRepliesAgain` with its neighbors. The cluster simulator's random blocked handlers now report a hang.
