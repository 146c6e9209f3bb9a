# Failure scenarios: monitor store and sync

Tests whose suite starts with `Monitor` run real processes. The others step nodes on memory disks that drop unsynced writes.

| Row | Test |
| --- | --- |
| 39 | `SyncTest.SlowTransferFinishesWhileCommitsPassTheRetainedLog`, `SyncFaultTest.LogStaysWithinItsBoundDuringStalledTransfer` |
| 40 | `MonitorSyncTest.EmptyMonitorSyncsTinyKeysAndLargestValueWithoutElection` (20,000 tiny keys). One run of `monitor_benchmark --scenario sync --store-mib 32 --preload-value-bytes 16` synced 2.1 million keys in 2.1 s and 48 MiB, while 1,000 writes/s committed |
| 41 | `SyncTest.CopiesFromFollowerAndEndsEqualToQuorum`, `SyncTest.MapEpochsCommittedBeforeAndDuringSyncMatchTheQuorum` |
| 42 | `SyncTest.MapEpochsCommittedBeforeAndDuringSyncMatchTheQuorum` |
| 43, 44 | `SyncTest.PowerLossOfRequesterAtEveryStepLeavesOldOrNewStore`, `MonitorSyncStepTest.KilledRequesterKeepsCompleteStoreAndRecovers` |
| 45 | `MonitorRestartTest.RepeatedLeaderKillsApplyEachWriteOnce` |
| 46 | `MonitorSyncTest.EmptyMonitorSyncsTinyKeysAndLargestValueWithoutElection`, `MonitorSyncStepTest.KilledProviderIsReplaced` |
| 47 | `MonitorRestartTest.AllFiveRestartWithOneEmptyAndOneOldDisk` |
| 48 | `MonitorRestartTest.WriteOnBareMajoritySurvivesWipeOfOneHolder` |
| 49 | `MonitorSyncTest.HalfFilledMonitorRefusesToProvideAlsoAfterRestart`, `SyncTest.SyncingMonitorRefusesToProvide` |
| 50 | `SyncFaultTest.InterruptedRequesterNeverSettlesOnOlderPeer`, `SyncFaultTest.RequesterRefusesManifestBelowItsOwnIndex` |
| 51 | `MonitorDiskTest.*`, `SyncFaultTest.ProviderWithCorruptStoreStopsAndBothMonitorsRecover`, `RocksDiskTest.FlippedByte*`, `RocksDiskTest.EveryOperationOnFullDisk*`, `SegmentLogTest.*` |

## Does the test of row 49 need the provider's check?

In a scratch copy, `Node::get_refusal_reason` was changed to let every running monitor provide.
`MonitorSyncTest.HalfFilledMonitorRefusesToProvideAlsoAfterRestart` then failed twice, before and after the restart of the
half-filled monitor: it expected a refusal with "incomplete" and got a manifest.

## Under load

`workloads/monitor-storm.toml` ran twice, before and after the log moved to segment files. Both runs had no violation,
17,469 commits and five equal stores. The longest time without a commit was 1.8 s and 2.5 s.
