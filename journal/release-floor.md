# No code for running programs before 0.5.1

**Problem.** 65 lines in 46 files named release 0.4.0 or 0.5.0. Each guarded a branch that no test of `make test` reached with a real program,
and the new frames and log entries of 0.6.0 would have had to work with three earlier releases.

**Decision.** The handshake refuses a peer before 0.5.1, and names the upgrade step. Every message passes a handshake, so this is the only check.

| Deleted | Kept, and why |
| --- | --- |
| The readers of `supports_flags`, `accepts_compact_records`, `checks_own_addresses`, `has_known_operation` (in the client) and `accepts_revoked_keys` | The fields are still sent, because 0.5.1 reads them. `supports_flags` also stays in `MapEntry`: the map's digest covers the stored records, so a record must encode as it was stored |
| Map updates with whole records for subscribers | The format itself, which the log and the background detector use |
| `lacks_transactions`, and `MapCaller`'s list of abandoned changes for a leader without `CANCEL` | The leader still accepts that list, because a client of 0.5.1 sends it |
| Sending and reading `DispatchReport` | Its frame type, which is an index |
| The commands' messages for monitors and daemons of 0.4.0 | The feature versions: a new cluster and an old disk both start below the latest one |
| `test_release_0_4_0.py`, and the upgrade from 0.5.0 in `make upgrade-test` | The fixtures of all releases. A client name without a number still maps to an ID, because old logs hold such names |

**A wrong guess.** The known issue about "clients of 0.5.0 that obey no limit" seemed to go with that release. It stays, because a client whose
`target_queueing_delay` is 0 behaves in the same way, and that is how its test imitates one.

**Changed tests.** `DaemonSupportsFlagsOnlyOnceEveryMonitorDoes`, `NoDaemonIsUnverifiedUntilAllCheckTheirOwnAddresses` and `DaemonGetsItsOwnRecordInEitherFormat` lost
their halves for release 0.4.0. `SubscribersAtManyEpochsShareTheEncodingOfTheMap` counts the same rows in the compact format.
