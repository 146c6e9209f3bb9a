# Splitting `Peer` by state

`Peer` had 115 functions in ten files, which shared 49 fields, and its active connection had 13 booleans. Admission, probes and shards could not change in parallel.

## Design

Six parts each own their fields, and call only the parts below them. `peer.h` lists them. `Peer` routes frames and ticks, and orders the events.

| Question | Options | Choice |
| --- | --- | --- |
| How a lower part causes a close or a reset | A callback interface; a queue of actions; return values | Return values. Callbacks keep the cycle, and a queue changes the order of effects, and so the traces |
| Who owns calls and deferred messages | `CallTracker`; the session | The session, because they outlast its reset while the next session runs. `CallTracker` has only their rules |
| Where the memory policy goes | `SessionStream`; a part of its own | `FlowController`, above `src/flow`. That directory knows a peer only as a `PeerCondition` |
| The booleans | | Six states, four origins and `is_adopted`. Five independent facts about keepalives moved to `LivenessTracker` |

`PeerHost` had 19 functions. It has 11, and inherits three of `Dialer` and one of `WakeupHandler`. It still has a clock, so that a send on a connected session needs none.

## Checks

**Traces.** `session_simulator --trace` printed identical output before and after for seeds 1 to 3,000, the last 1,000 with `--alignment 4096`: 7.3 million lines, compared by MD5.
Seeds 3,001 to 4,000 were identical before and after the optimization below.

One difference is intended, and no seed shows it: a deferred handshake frame on a spare connection no longer updates the deferred messages. The following `RESUME` or tick does.

**Mutations.** Of 68 that ran with 6,000 seeds, 63 were detected. The others were only checked to apply. The five survivors:

| Mutation | Result |
| --- | --- |
| `client_session_idles`, `observation_is_ignored` | A scripted test detects each, and the mutation now names it |
| `restart_records_uncommitted_incarnation` | Removed. Only a peer of 0.2.0 named an uncommitted incarnation |
| `message_does_not_start_the_wait`, `each_stuck_client_has_its_own_timeout` | They survive 40,000 seeds, and 6,000 in 0.4.0. A scripted test now detects each, and the mutation names it |

**Instructions** for each empty message between two `Peer`s in one thread, by callgrind over 100,000 messages:

| Version | Instructions |
| --- | --- |
| 0.4.0 | 3,897 |
| Before the split, with the replay limit and the work numbers | 3,935 |
| After the split | 4,046 |
| `needs_observation` is stored, the deadlines need no list, and `is_peer_waiting` is inline | 3,945 |
| `get_max_padded_cost` is inline | 3,930 |

`Peer` grew from 1,200 to 1,336 bytes, mostly by the references between its parts. The cost of that in cache misses was not measured.
