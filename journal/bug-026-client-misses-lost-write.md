# A client misses that its write was lost

Found by the testers of the operator's tools and of the clients, two models. After a forced recovery, a client read the value from before its own
confirmed write, with no error.

Each link had a flag that its monitor's history included all that the client had seen. An `OK` for an old probe set it, although the client had seen
later writes through another monitor meanwhile, and later probes then omitted the position.

The flag is gone, and every probe carries the position, which the leader checks in memory. An `OK` counts only if the client has seen nothing since the
probe, or if the response has the same leadership and no lower index. Otherwise the client probes again.

Test: `RequestRouterTest.ReadFailsIfAMonitorThatWasVerifiedEarlierLacksASeenWrite`. A late answer costs one more round trip.

## A lost change of the map

Found by a model that read the fix. Only writes to the store had a position. A client that had seen a given-up epoch, and no given-up write, listed the
earlier map with no error.

The map service's replies now carry the epoch and its digest, each probe returns the highest, and the leader answers `CLUSTER_BEHIND`, after a read index, if
its map lacks it. Probes do not raise that position, so a client that never reads the map is not refused for it.

The daemons' rule was not enough. It refuses the last kept epoch once its digest is discarded, 500 epochs later, which would fail an idle client that has lost
nothing. The command that starts a history now holds that digest. Giving map commands a write position was rejected on paper: it changes what an entry stores.

| Other response | Outcome |
| --- | --- |
| Grants and revocations | The list had no position, so a change after the last probe was missed. It has one now |
| Watches | Changes have a position. `WatchProgress` shows no write, and a recovery cancels the watch |
| Members | Only the `seqlink` command reads the list, and a recovery itself replaces it |
| Status | It describes one monitor in any state, also a stale one, so it is no evidence of a commit |

Tests: `HistoryTest.OnlyAClientThatSawAGivenUpMapChangeGetsCorruptData`, `ClientServiceTest.ListOfGrantsHasThePositionOfTheirLastChange` and
`AdminRetryTest.NewHistoryContainsOnlyKeptEpochsAlsoOnceTheyAreNotRetained`. The check needs a client and a leader of release 0.4.0, and adds up to 22 bytes to a probe.
