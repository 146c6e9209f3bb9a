# The tests of the last fixes of bugs 19, 21, 25 and 102, with those fixes disabled

These tests were first committed without a run in which they failed. Another fixer, a model, disabled 16 parts of the fixes one at a time, with one run each.

| Bug | Disabled part | Test that fails |
| --- | --- | --- |
| 21 | The request for a peer's revoked keys | Three `AccessOrderTest`s |
| 21 | The check of membership, or that the peer was asked | `NonmemberCannotRevokeAKey`, for each |
| 21 | The exchange on a stopped node | `FailedMonitorLearnsARevocation` |
| 21 | The server's use of keys that its store lacks | The earlier tests run no server. New: `AccessTest.EmptyMonitorWithoutAQuorumRefusesARevokedCertificate` |
| 19 | The sync of `LAST_WRITE` | `test_only_monitor_confirms_no_write_before_the_end_record_is_durable` |
| 19 | The write ID of a disk without one | `MarkerShowsThatACopyOfADiskWithoutAWriteIdHasRun` |
| 19 | The node's use of that ID | None did. New: `OnlyMonitorTest.MarkerOfARunInvalidatesACopyOfADiskWithoutAWriteId` |
| 25 | The comparison of consecutive segments | `SegmentOfAnotherDiskIsUnrelated`, `test_used_released_disk_copied_over_another_is_refused` |
| 102 | The record of an expired read, or `timeout_ms` in the request | `RetriedReadWaitsForTheResponseOfTheExpiredOne`, for each |
| 102 | `stops_before_change` in a watch's first request | `WatchStartsAlthoughItsFirstChangeTakesLongerThanTheTimeout` |
| 102 | The wait for that watch's first result | Neither new router test did. New: `WatchFailsToStartIfItsFirstChangeIsRefused` |
| 102 | The extension for forwarded reads | `ForwardedReadsStayPendingDuringATransferUntilTheSessionIsReset` |
| 102 | The leader's check of the timeout | `ReadThatHasWaitedPastItsTimeoutGetsNoValue` |
| 102 | `handle_leader_reset` | None. By reading, the disconnect that follows it changes the follower's role, which expires the same requests |

## Bugs 807, 808, 817 and 856

These tests were first committed without such a run too. A reviewer, a model, disabled each part.

| Bug | Disabled part | Test that fails |
| --- | --- | --- |
| 807 | The limit on the keys of expiring leases, the exemption of small leases, or the record of the revocations in progress | `LargeLeasesExpireInGroupsAndDelayNoSmallOne`, for each |
| 808 | The record of the scanned prefixes | `PrefixDeletesScanEachRangeOnce` |
| 817 | The end of the pass | `LeaseListsOfOneTenantDelayAnotherReadByFewOfThem` |
| 817 | The cost of a list | None did. New: `LeaseListsGetFewerTurnsThanTheGetsOfAnotherTenant` |
| 817 | The same rules for reads of the policy, or of the map | None did. New: `ReadsOfThePolicyOrTheMapDelayAnotherReadByFewOfThem`, for each |
| 856 | The check of the signature scheme, or of the chain's size | `CredentialsThatWouldFailEveryHandshakeAreRefused`, for each |
