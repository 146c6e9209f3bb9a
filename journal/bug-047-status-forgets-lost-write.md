# `status` forgets a lost write

Found by the tester of the operator's tools, a model. `status` exited with 0 one second after a client's report, because the leader had restarted.

The report was only in the memory of the monitor that received it. Its wall time is now in the monitors' announcements and superblocks, so it outlasts that
monitor and any restart. A monitor whose clock is 5 minutes ahead of the reporting one's treats it as expired. Passing the remaining time instead was
rejected on paper: each exchange would extend it by the link's delay.

Test: `ForcedRecoveryScenarioTest.ReportOfALostWriteOutlastsItsMonitorAndEveryRestartForFiveMinutes`. While reports arrive, each monitor rewrites its superblock once a second.
The expected failure for the clock is `NodeKnownIssueTest.ReportOfALostWriteReachesAMonitorWhoseClockIsAhead`.
