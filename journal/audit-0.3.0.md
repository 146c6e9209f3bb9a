# The audit of 0.3.0

A model that wrote none of the product brought [the audit](audit.md) up to date, and added the scenario `replication`. Its only change
to the product is one line of the dump (A23). Each run had an 8-core virtual machine to itself.

**On the final code, 6639cc6, 22 of 24 runs passed, and `storm` failed twice on timing**: see [the final audit](#the-final-audit).

On e0bcaef, 70 of 72 runs passed: 23 of 24 scenarios on seed 1, 23 on seed 2 and 24 on seed 3. No run of any commit lost, duplicated,
reordered or altered a message, hid a missed write from a primary, or gave a wrong key-value result.

## Findings

| # | Found by | Finding | State |
| --- | --- | --- | --- |
| A20 | `replication` | When some replicas got stuck, writes to the healthy ones stopped for 2 to 3.5 s. A client's requests that waited for a stuck replica filled the window of its session | Reduced by 601b9fb, 152399d and 131e62c. The longest gaps on e0bcaef were 1.11, 0.97 and 1.06 s, and one run of 239c2d4 had 1.68 s. That passes the check's 2 s, but P3 says 1 s. Large writes to one group are 0.21 s apart, which these figures include |
| A21 | `overload --seed 3` | With limits of 8 MiB and 3 of 5 peers stuck, small messages between healthy daemons stopped for 5.2 s. A share was 218 bytes, less than a message's overhead, and the daemon dispatched nothing on its low channels | Changed in 131e62c, and not seen since. The failure depends on timing: two runs before that commit passed too |
| A22 | `idle --seed 2`, e0bcaef | `slow_handshake`: `max_handshake_duration` was 11.246 s, the length of the process's own pause, which directly followed another pause. Every delivery was in time | Fixed. A pause was subtracted only from the attempts that a `Peer` held when the loop noticed it. `local_pause_test` reproduces both other cases: an attempt in the connector, and one that another thread ends first. Which of them the run hit is not known |
| A23 | `budget` | After a forced recovery, a version is no longer a log index, and a dump did not say which version it holds | Fixed: the dump has a line `version` |
| A24 | `storm --seed 1`, e0bcaef | With no fault of a monitor, no write committed for 3.4 s, and both watches got nothing for 1.5 s more. The one with a `request_timeout` of 2 s returned `unavailable` for 1.3 s, while its client's other requests succeeded again. It lost no change | First taken for a stall of the disk. That was wrong: see [A25](#the-final-audit) |

A14, the second connection at the start of a `replay_*` scenario, did not occur in 18 runs of the three scenarios that had shown it.

### A24

The inference about the disk in this section was [later disproved](#the-final-audit). The change to the log stands on its own test.

The recorded history, in seconds:

| Time | Observation |
| --- | --- |
| 91.9 to 95.0 | The applied index of all three monitors stands at 1821. They answer status calls throughout, and reads until 93.6. A client that makes new certificate handshakes keeps its period of 0.5 to 0.6 s |
| 95.2 | Writes, reads and lists succeed again |
| 96.8, 97.4 | Each watch gets one change, and then the rest |

So CPU was not short, and what the three monitors shared was the disk. The likely trigger is the kernel's writeback, after 30 s, of the programs
that had just been copied to that machine. The disk was not measured, so this is an inference.

Only a watch reads the log's file. A log that had been idle for 200 ms evicted its last 2 MiB from the page cache, and idle time counted from the *start*
of the previous write. A slow disk therefore caused an eviction at each write, and the watch then read the new entry's whole extent from that disk: 128 KiB in
`NewEntryOfAnIdleLogIsReadFromThePageCache`. Idle time now counts from the end of a write, and an entry after an eviction starts its own extent.
The stall itself was not reproduced. `storm --seed 1` and `idle --seed 2` passed once each after the changes.

### A fault that was reported as not recovered

`storm-overlap`, seed 9310, had `recovered: false` for `drop_connections`, and no violation. The report was right that one side never saw a new
connection. `abort_connections` skipped a follower's first flight, on which the controller is already connected, and the workload's application lock keeps
the answer unread for up to 20 ms. With 60 daemons, a lock period of 50 ms and the fault 0.2 s before the end, 3 of 8 runs showed it before the fix, and 0 of 24 after.
Wrong guesses: the checker's horizon under overlapping faults, a spare connection, and a state that stays `replaying`.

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

## Tests that had been loosened

A second model, which had written none of this release, compared the tests with those of 0.2.0.

| Test | Now |
| --- | --- |
| `PausedPeersTest` paused only daemons | Daemons and clients. A client gets every accepted message, or is `evicted` with a notice that returns them |
| `fill_send_queue` and a `send_wait` accepted any `unavailable` | Only from 700 ms after the peer's last possible progress |
| Two `MemoryTest` cases waited for the healthy peer's connection | They send before the handshake again |
| `StuckPeerTest` excused refusals with four channels | No excuse. Seeds 84 and 92 of 120 failed until 8983570, and are in the test |
| Seeds with stuck daemons had a looser formula than three quarters | With three quarters, 8 of 440 failed. 8983570 has that rule |
| `ReplayLossTest` got another queue model | Both models, each with its original bound |
| Python's returned messages were bounded by two send limits | One, if the program waits for the notice. Two is the true bound otherwise: the previous client can be evicted during the next one's batch |
| `test_secret_erasure` did not run under sanitizers | It does. The allocator was not the cause: the search of unwritten mappings outlasted `handshake_timeout` |
| A crash beside rejected dials checked only the crashed daemon | All four |
| Three memory mutations were removed | Each names the test program that detects it. No seed detected `no_guaranteed_share`, probably because a share of the small limits that fill up is less than a message's overhead |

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

## The final audit

A third model, which wrote none of the product, listed the promises again and compared them with the checks. It changed only the audit and
two simulators. Each run had a 4-core virtual machine to itself. No scenario's limits, timing, workload or seed changed.

### Promises and checks

| Change by others since 87865ae | Verdict |
| --- | --- |
| c89d46f: `replication` enforces 1 s, not 2 | Stricter, and equal to P3. Every other scenario still allowed 5 s, or 2.2 s for maximum-size messages. The new check `isolation_gap` enforces 1 s there |
| 01f2ca6: the send limit may be exceeded, with explicit channel maxima | The amount is that of P4, but the check allowed it at any time. It now needs a stuck peer. With the default maxima, the check still allows no excess |
| Versions after a forced recovery; log IDs | The audit did not change. `budget` checks that new versions exceed all earlier ones |

The audit does not check these promises from outside:

| Promise | Checked by |
| --- | --- |
| A healthy peer is refused only when stuck daemons hold three quarters of the send limit | The session simulator |
| The excess over the send limit. No run of the first pass reached it | The session simulator, `memory_budget_test` |
| Admission keeps the queueing delay near 1 s | The session simulator |
| Behavior without memory | `tests/integration/allocation` |
| New versions for unconfirmed writes after a forced recovery; a second `init` | The monitor simulator, `history_test` |
| The cluster is never healthy for 15 s while work is stopped | The cluster simulator |

### Findings

| # | Found by | Finding | State |
| --- | --- | --- | --- |
| A25 | `storm --seed 1`, d0d218b | A24 again: no commit for 3.1 s, and a watch with a `request_timeout` of 2 s returned `unavailable` for 1.2 s. Seed 1 writes one value of 16 MiB at that time. On two saturated cores that write took 4.5 s, and each watch then needed over 1 s to receive it | Open. 342c233 excused it in `storm`, and the later runs below had that exception. **It is removed again:** the system must keep up |
| A26 | `storm --seed 1`, d0d218b | `late_on_writable` after 5.2 to 7.2 s, for sends to peers that were still starting | Open. 342c233 allowed a first connection 10 s, and the later runs below had that exception. **It is removed again** |
| A27 | `storm --seed 1`, d0d218b | The first `isolation_gap` reported up to 1.9 s. It counted the time from `on_writable` to the generator's next send | The check counts only waits, which were at most 0.76 s in that history. It omits `storm`, because P3 assumes CPU time. A wait there reached 1.04 s on seed 3 |
| A28 | Session simulator, 33 seeds such as 2269 and 31988 | fc47ee4 raised the backoff after a refused dial to 4 s, and the simulator still required 1 s | The longer bound applies only to a server whose latest dial was refused |
| A29 | Session seed 981779 | The check counted 10 s from before a working connection, which a late new incarnation of the peer had just closed | A bug of the simulator, fixed |
| A30 | Session seed 380723 | Messages waited for 10 s: a credit return crossed its grant | **A bug of the product**, fixed in 06391af |
| A31 | Monitor `node` seed 93419 | The simulator corrected a paused monitor's member list, and took its earlier stop for a failure | A bug of the simulator, fixed |
| A32 | Cluster simulator, 8 seeds | 5 false mark-downs, and 3 unreachable addresses in a cluster that was healthy for 15 s | Seven pass since a127939, which changed the product and the oracle. 80740 passes since c53feca: see [path attribution](path-attribution.md) |
| A33 | `cluster`, seeds 1 to 3, and `detection`, seeds 2 and 3, on 2774bef | `orchestration_failure`. In `detection --seed 2`, the only one whose history was read, two idle daemons reported 7,505 and 21,694 queued bytes until the end. c729d64 moved inbox charges to the send limit, and moved them back only at an event of the inbox | **A bug of the product.** c729d64 was reverted, and all five pass |
| A34 | `overload --seed 1`, 2774bef | An application held 9,248,360 bytes with an inbox limit of 8,388,608. No peer was stuck then: its oldest large backlog was 0.12 s old | **A bug of the product**, by the same transfer. It passes since the revert |
| A35 | Session seed 765710, 2774bef | A client was evicted in the step that read its ack | Not diagnosed. The revert also changed what each seed draws, so the later sweep does not show that it is gone |
| A36 | `storm --seed 2`, 2774bef and 6639cc6; `storm --seed 1`, 6639cc6 | A watch returned `unavailable` with no fault of a monitor: 40, 9 and 28 times, at 10 a second. On seed 1, `on_writable` was also late 6 times; the two that were read came after 5.1 and 6.8 s | **Open.** The checks were not loosened again |

To test A24's explanation, four machines ran `storm --seed 1` while a sampler read the monitors' kernel stacks and the disk's counters every 0.15 s.
Three showed the stall. No thread stayed in disk I/O, and the two cores were busy throughout.

A36 on 2774bef: nine daemons resumed, and deliveries rose fivefold on the two saturated cores. A write of 3.2 MB, 1.7 s later, took 5.3 s, and
nothing else committed for 3 s. Both watches then needed 3 s more for that value, while small writes took at most 0.4 s. No change was lost.
That is 1 MB/s, against 14 MB/s in A25, and why is not known. The histories of the two runs on 6639cc6 were not kept. Seed 1 ran on a slow
machine there: 171 s, against 112 to 141 s in its other runs.

Outside `storm`, the longest wait of `isolation_gap` on 2774bef and 6639cc6 was 0.59 s, and the longest gap in `replication` 0.73 s. In `storm`, where
the check does not apply, waits reached 1.53 s. `storm --seed 1` passed on 2774bef only by A25's exception.

### Runs

| Commit | Runs | Failed |
| --- | --- | --- |
| d0d218b | All 24 scenarios, seed 1 | `storm` (A25, A27) |
| d0d218b | `storm --seed 1` four times, with the sampler | All four (A27); three also with A25, and one with A26 |
| d0d218b | Session simulator, 1,000,000 seeds | 35 (A28, A29, A30) |
| d0d218b | Monitor simulator: `core`, 300,000 seeds; `node`, 100,000 | 0; 1 (A31) |
| d0d218b | Cluster simulator, 600,000 seeds | 8 (A32) |
| 342c233 | 15 scenarios, seeds 2 and 3 | 0 of 30 |
| 342c233 | Session simulator, 1,000,000 seeds | 1 (A30) |
| 0fb5386 | Monitor simulator, `node`, seeds 100,001 to 460,000 | 0 |
| 1088ecc | Monitor simulator: `core` and `node`, 1,000,000 seeds each | 0; 0 |
| b69fc0b | Session simulator, 1,000,000 seeds; cluster simulator, 600,000 | 0; 1 (80740, A32) |
| 2774bef | All 24 scenarios, seeds 1 to 3 | 7 of 72: five with A33, `overload --seed 1` (A34) and `storm --seed 2` (A36) |
| 2774bef | Session simulator, 1,000,000 seeds; `node`, 1,000,000; cluster simulator, 600,000 | 1 (A35); 0; 0 |
| 6639cc6 | `cluster`, `detection`, `overload`, `replication` and `paused_peers`, seeds 1 to 3; `storm`, seeds 1 and 2; `connections`, `resets`, `lock_cycle`, `ring`, `cycles`, `revocation` and `short`, seed 1 | 2 of 24: both `storm` (A36) |
| 6639cc6 | Session simulator, 1,000,000 seeds | 0 |

6639cc6 is 2774bef without c729d64 and its tests. The other 48 runs and the other simulators were not repeated on it. The consensus core has not changed since 1088ecc.
Nobody else has yet checked the two looser checks of A25 and A26, or the simulators' changes of A28, A29 and A31.
