# Failure scenarios covered by the monitor simulator

These run five production nodes on virtual time and `MemoryDisk`, so they show the protocol, not RocksDB or scale.

| Row | Test |
| --- | --- |
| 39 | `SyncScenarioTest.SlowSyncFinishesUnderWritesThatPassTheRetainedLog`, `SyncScenarioTest.StalledSyncKeepsEveryLogBounded` |
| 40 | `SyncScenarioTest.ManyTinyKeysAndAValueAboveTheChunkSizeSyncWithoutAnElection` (3,000 keys in 256-byte chunks, not millions) |
| 41 | `SyncScenarioTest.EmptyMonitorReceivesEveryKeyFamily` |
| 42 | `SyncScenarioTest.MapChangesDuringASyncLeaveNoHoleInTheEpochs` (compares the stored records) |
| 43 | `SyncScenarioTest.PowerLossAtEachStepOnAnEmptyDiskLeavesNothingOrAWholeStore` |
| 44 | `SyncScenarioTest.PowerLossAtEachStepOnAGoodDiskLeavesTheOldOrTheNewStore` |
| 45 | `RestartScenarioTest.FrequentKillsApplyEachRetriedWriteOnce` |
| 47 | `RestartScenarioTest.RestoredCopyOfTheLeadersDiskCatchesUp` |
| 48 | `RestartScenarioTest.WriteOnABareMajoritySurvivesTheLossOfOneHoldersDisk` |
| 50 | `SyncScenarioTest.InterruptedSyncNeverSettlesOnAnOlderPeer` |

## Defects of libraft 0.15.0

| Defect | Test |
| --- | --- |
| Commits an earlier term by counting replicas | `ReplicationTest.DoesNotCommitAnEarlierTermByCountingReplicas` |
| Replies to an append after a term change | `ReplicationTest.DropsAHeldAcknowledgementWhenTheTermChanges` |
| Mishandles a new term during a snapshot | `TrimTest.KeepsATermAndVoteFromDuringASync` |
| Configuration rollback can fail | Cannot occur: the member list is fixed |
| Goes on after a failed disk write | `ReplicationTest.FollowerNeverAcknowledgesAFailedWrite`, `ReplicationTest.LeaderReplicatesDuringItsWriteButDoesNotCountItself`; full disks in `MonitorSeedTest` |
| Elections use entries that are not persisted | `ElectionTest.AdvertisesOnlyADurableLog` |
| Votes twice in a term during leadership transfer | `ElectionTest.VotesOnceInATermAcrossChangesOfRoleAndRestarts` (there is no leadership transfer) |
| Commits and acknowledges unmatched entries | `ReplicationTest.FollowerCommitsAndAcknowledgesOnlyMatchedEntries` |
