# The audit of 0.3.0

A model that wrote none of the product brought [the audit](audit.md) up to date, and added the scenario `replication`. Its only change
to the product is one line of the dump (A23). Each run had an 8-core virtual machine to itself.

**On e0bcaef, 70 of 72 runs passed**: 23 of 24 scenarios on seed 1, 23 on seed 2 and 24 on seed 3. No run of any commit lost, duplicated,
reordered or altered a message, hid a missed write from a primary, or gave a wrong key-value result.

## Findings

| # | Found by | Finding | State |
| --- | --- | --- | --- |
| A20 | `replication` | When some replicas got stuck, writes to the healthy ones stopped for 2 to 3.5 s. A client's requests that waited for a stuck replica filled the window of its session | Reduced by 601b9fb, 152399d and 131e62c. The longest gaps on e0bcaef were 1.11, 0.97 and 1.06 s, and one run of 239c2d4 had 1.68 s. That passes the check's 2 s, but P3 says 1 s. Large writes to one group are 0.21 s apart, which these figures include |
| A21 | `overload --seed 3` | With limits of 8 MiB and 3 of 5 peers stuck, small messages between healthy daemons stopped for 5.2 s. A share was 218 bytes, less than a message's overhead, and the daemon dispatched nothing on its low channels | Changed in 131e62c, and not seen since. The failure depends on timing: two runs before that commit passed too |
| A22 | `idle --seed 2`, e0bcaef | `slow_handshake`: `max_handshake_duration` was 11.246 s, the length of the process's own pause, which directly followed another pause. Every delivery was in time | Open. Probable cause, from reading: a pause is subtracted only from the attempts that a `Peer` holds, and not from one that the connector hands over afterwards |
| A23 | `budget` | After a forced recovery, a version is no longer a log index, and a dump did not say which version it holds | Fixed: the dump has a line `version` |
| A24 | `storm --seed 1`, e0bcaef | With no fault of a monitor, no write committed for 3.4 s, and both watches got nothing for 1.5 s more. The one with a `request_timeout` of 2 s returned `unavailable` for 1.3 s, while its client's other requests succeeded again. It lost no change | Open. The cause of the stall is not established: 43 processes share 2 cores, and there was no election. The stall is within the 10 s limit for commits. Only the new check of watches reports it |

A14, the second connection at the start of a `replay_*` scenario, did not occur in 18 runs of the three scenarios that had shown it.

## Changes to the checks

Those that others made since ce9c69e:

| Change | Verdict |
| --- | --- |
| A reset notice may omit a call | As strict for the new promise: the receiver must have confirmed that call before the notice. A plain message may not be omitted |
| The watcher ignores `unavailable` | Weaker: it accepted that error at any time. It is now recorded, and needs a fault. That found A24 |
| The receiver of `pipe` names its sender | No effect on a check |

The auditor's own, after runs had failed:

| Symptom | Change |
| --- | --- |
| `wrong_send_result` for each `unavailable`, which 0.2.0 never returned | It is valid if a fault affects that link or ended within 10 s, or if the receiver has confirmed nothing for 0.5 s. `on_writable` must follow. That memory is short is not checked |
| That new check failed on the recorded histories of `ring --seed 3` and `cycles --seed 2` | It took a forwarded message as confirmed while `send_or_defer` still held it. Both histories then passed |
| `stale_index` and `unexplained_version` for the dumps of `budget` | A dump is checked as a read at its version, and not at its log index (A23) |

No scenario's limits, timing, workload or seed changed.

## Runs

| Commit | Runs | Passed | Failed |
| --- | --- | --- | --- |
| 4580abb | The 23 scenarios of 0.2.0, seed 1 | 19 | `overload`, `paused_peers` and `cycles` (`unavailable`); `budget` (A23) |
| 4580abb | The same, seed 2 | 18 | `overload`, `paused_peers`, `ring` and `cycles` (`unavailable`); `budget` (A23) |
| 4580abb | The same without `budget` and `short`, seed 3 | 17 | `overload` (A21 and `unavailable`); `paused_peers`, `ring` and `cycles` (`unavailable`) |
| 4580abb | `replication`, seeds 1 to 3 | 0 | All (A20): 36 to 56 gaps each |
| d4a671f | `replication`, seeds 1 and 2; `budget`, seed 1 | 2 | `replication --seed 2` (A20): 4 gaps of up to 2.5 s |
| db02797 | `replication`, seeds 1 to 3; `overload`, `paused_peers` and `ring`, seed 3 | 3 | Each `replication` (A20): 5 to 25 gaps |
| 0cc477e | `replication`, seeds 1 to 4; `overload`, seeds 2 and 3 | 5 | `replication --seed 1` (A20): one gap of 2.24 s |
| 239c2d4 | `replication`, seeds 1 to 3; `overload`, `paused_peers` and `ring`, seed 3; `cycles`, seed 2 | 7 | |
| e0bcaef | All 24, seed 1 | 23 | `storm` (A24) |
| e0bcaef | All 24, seed 2 | 23 | `idle` (A22) |
| e0bcaef | All 24, seed 3 | 24 | |

No run was repeated on the same commit.

On e0bcaef, the session simulator failed 4 of its seeds 1 to 1,000,000: 291221, 414317, 538283 and 881426. In each, a healthy client got no
reply for 1,150 ms, against P3's 1 s.
