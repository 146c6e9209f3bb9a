# Failure scenarios covered by the cluster tests

`ClusterScenarioTest` runs on virtual time with a model of the messenger. `ClusterMemberTest` uses real monitors and messengers.

| Row | Test |
| --- | --- |
| 14 | ClusterScenarioTest.PowerCycleOntoTheSameAddressIsANewIncarnation |
| 31 | ClusterScenarioTest.ShortPartitionKeepsIncarnationsAndLongOneRetiresThem (map states and reconnection; it carries no application messages) |
| 33 | ClusterScenarioTest.HostCutFromItsPeersLosesOnlyItsOwnDaemons, ClusterScenarioTest.TwoHostsCutFromTheirPeersMarkNoOtherDaemonDown, ClusterMemberTest.HostCutFromItsPeersLosesOnlyItsOwnDaemons |
| 34 | ClusterScenarioTest.HostWhoseDialsAreRefusedMarksNoDaemonDown |
| 35 | ClusterScenarioTest.ReportsOfAThirdOfTheDaemonsAreMergedIntoAFewEpochs (bounds the epochs and the messages to the leader; consensus is a model) |
| 36 | ClusterScenarioTest.BlockedHandlersShowAsStalledAndAKilledDaemonIsStillDetected, ClusterMemberTest.BlockedHandlersAndOverloadMarkOnlyKilledAndPausedDaemonsDown |
| 37 | ClusterScenarioTest.ReportsFarApartDoNotAddUp, ClusterScenarioTest.DeathIsRecordedAlthoughTheLeaderDiesWithTheReports |
| 38 | ClusterScenarioTest.NewIncarnationWinsWhateverTheClockAndTheDisk |
| 42 | ClusterScenarioTest.SyncedMonitorHoldsEveryRetainedEpoch (the sync is one copy of the store) |
