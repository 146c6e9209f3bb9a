# `status` forgets a lost write

Found by the tester of the operator's tools, a model. `status` exited with 0 one second after a client's report, because the leader had restarted.

The report was only in the memory of the monitor that received it. It is now in the monitors' announcements and superblocks, so it outlasts that
monitor and any restart.

Test: `ForcedRecoveryScenarioTest.ReportOfALostWriteOutlastsItsMonitorAndEveryRestartForFiveMinutes`. While reports arrive, each monitor rewrites its superblock once a second.

## Clocks that differ

The first fix announced the report's wall time, so a monitor whose clock was 5 minutes ahead treated it as expired. Passing the remaining time had been rejected on paper, because each exchange
would extend it by the link's delay.

An announcement now has the remaining time and an ID, and a monitor adopts each ID once, which bounds that extension. It stores the report's time on its own clock, and uses that as the ID after a restart.
An old report can therefore have the higher ID. A monitor that hears such an ID with an earlier expiry than its own announces the next ID.

Tests: both `RollbackReportTest`s, with one clock an hour ahead. Before the fix, that monitor showed no report in either.

**Cost.** An announcement that is delayed, as in the socket of a paused monitor, prolonged the report by that delay, until [bug 184](bug-184-queued-announcement-prolongs-report.md). A monitor whose own clock is stepped across its restart still misjudges its stored report's age.
