# Bug 747: a monitor of an earlier recovery fences a member of a later one

Open. Seed 8888 of `monitor_simulator --subject advice` found it, the only failure in 9,000 seeds. A live monitor stopped with "another process has replaced this one".

**Cause.** Two forced recoveries did not know of each other. Each raised the generation of a monitor with an empty disk by 4,096, and the first ended higher. A monitor of the first then returned, and reported that generation.

**Not tried.** A forced claim could start from the time of its recovery, which would order all but close ones. Nothing is lost meanwhile.

**Test.** `RecoveryKnownIssueTest.MonitorOfAnEarlierRecoveryFencesNoMemberOfALaterOne` is an expected failure.
