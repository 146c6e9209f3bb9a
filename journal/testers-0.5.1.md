# The testers of 0.5.1

All testers were models that had not written the code under test. They shared one busy machine, and used the unchanged programs as separate processes.

## On release 0.5.0

| Part | Finds | What held |
| --- | --- | --- |
| The recorded history, now with packet delay and recoveries that lose writes | 708, 709, 710, 718 | 17 runs of 1.2 to 1.6 million assertions; 24 forced recoveries, of which 13 lost writes |
| Clients and connectors | 711, 715, 716, 717 | 11 clients through 85 faults and changes; 8,700 operations across 9 restores; 220,167 Python messages. The C API was only read |
| The operator's tools | 707, 712, 714, 719 | 1,800 steps in 26 runs, without partitions; 8,684 writes against a model of the quotas |

## On the fixes

| Group | Regressions | Other finds | What held |
| --- | --- | --- | --- |
| Locks, clients and examples | 748, 753 | 749 | 55 faults of a minority with 7,180 acquisitions; 35,711 writes of the object store |
| The monitors' service | 751, 752 | | 12 recorded runs, also beside 0.5.0; 401 unknown outcomes stayed final |
| Disks and repair | 754, 758 | 755 | 406 runs of damage and advice; 171,278 writes beside live repairs; 50 of 51 scripts, and a port of the other |
| The messenger | 756, 757, 759 | | 79 earlier scripts; 26,821 deliveries under tenants' limits. The fixes of 629, 668 to 670, 677 to 681, 707 to 709, 715 and 720 were only read |
| Verdicts | 760, 761, 762 | 766 | Zone cuts, mixed releases, and 17 overloads without a false stall |

No find of this second pass lost data. **Twelve of the fifteen were caused by a fix.**

A third pass, on the fixes of those finds, found the regression 768, and 769. Rival recoveries (16 runs), 53 runs with damaged disks, 47 with locks under faults and 44,176 transactions held.
For 756, 757, 759 to 762 and 766 it only ran the existing scripts. The fixes of 750, 765 and 768, and the stall of a very slow daemon, have had no tester.

## Their review of changed tests

[A later review](changed-checks-0.5.1.md) read all changed checks in one pass, and found one more that was weaker.

| Test | Finding | State |
| --- | --- | --- |
| The simulator's `fence` subject | No fenced client wrote while two monitors led | Half of those requests are again of any client. Its three mutations fail at seeds 1, 20 and 38 |
| `RevocationStopsQueuedMessagesUntilThePeerHasANewKey` | Lost its check of `Session::is_fenced` | `SessionIsFencedAndHasNoQueuedMessageAfterARevocation` has it |
| The cluster simulator | `has_monitor_contact` ignores one-way contact, which alone makes seed 8007542 pass (bug 724). A pending probe that will fail counts as evidence | Only a probe that has failed counts. The checker now asks whether the monitors hear the daemon, so a one-way path toward them no longer excuses a mark-down. A one-way path from them still does, because the leader gets nothing over it |
| `check_link_that_carries_part_of_its_load` | Runs with admission again, but without its bound of 25 s | `HostWithASlowLinkIsStalledInTimeAlthoughAdmissionKeepsItsQueuesShort` requires 15 s in simulated time. It models the session's refusals, so only the unbounded test covers those |
| Three failover tests of `seqlink bench` | Stricter than in 0.5.0, but after 5 retries any number of refusals passes | [Reviewed](changed-checks-0.5.1.md): it stays |
| `ForkTest.ChildHoldsNoDescriptorAndCannotAffectTheParent` | Waits for the write of the peers' incarnations, whose descriptors a child can inherit | [Reviewed](changed-checks-0.5.1.md): as strict as the promise |
| `ChildHandlerFollowsOneThatWasRegisteredAfterALogCall` | Has another trigger | [Reviewed](changed-checks-0.5.1.md): as strict |
| `DaemonThatLacksTheRemoval...`, `PeersIncarnationIsStoredBefore...` | Omit their main assertion on a slow machine | [Restored](changed-checks-0.5.1.md) |
| `test_last_copies.py` | No longer covers the deletion of an archived store, or the advice after an accepted recovery that cannot end | Other tests [cover both](changed-checks-0.5.1.md) |
| The monitor simulator | An unused disk of a replaced machine may abstain (bug 763). After a recovery that loses writes, a monitor that is added again never gets its former log (bug 764) | Accepted |

Three outside scripts of offline exports (006 to 008) now need `--uncommitted include`. The outside history check must allow a gap in the event numbers at a recovery or a restore, and should then also require each event of an earlier list.

## Untried leads

- A monitor that knows a revocation only from a peer loses it at a restart (bug 744), so a forced recovery from it may undo the revocation.
- A `daemon remove` in the epoch that a recovery renumbers may be missing from the map's history. `make_restored_map` keeps `is_slow` on retired daemons.
- A write that has passed its trial is proposed although its session has ended. Staged writes advance only while no change of the policy is pending.
- A disk of format 6 that has lost its log's end at the first start of this release takes its member list from the prefix. Real disks of 0.1.0 to 0.3.0 have not met bug 731's check, apart from the fixtures.
- A hung configuration directory blocks a monitor's stop. Release 0.5.0 restores a backup of this release with exit status 0, and its monitor then refuses to start.
- A late heartbeat can count as a follower's catch-up (bug 715). Each client that waits for a future epoch connects to every monitor, which is not measured for 30,000.
- `dial_now` with a resumption secret ignores a retry delay. Two wiped servers whose clocks are behind can stay refused by a third that has stored their incarnations.
- With 3,000 watches above a lowered `--max-watches`, changes arrive up to 59 s late.
- Concurrent `cluster renew`, `issue` and `set-address` take no lock. The list of revocations has a size limit and no removal.
- A client ignores `metrics_address`. `write_backup` under a message limit of 64 KiB names the wrong cause.
- A slow worker is hidden by calls that its daemon answers inline, in both releases.
- Bug 753's fix has not met network delay. With three monitors, a client that is cut from the two with which it has sessions dials no third for a late renewal.
- A verification that keeps failing with another error than damage blocks `monitor recover`.

## The testers' scripts on da82dc41

135 of 140 pass: those of bugs 600 to 689, 696 to 699 and 707 to 769. The script of 768 passes with its fix, which came next. 657 expects the behavior that the headers had wrongly described.
The second script of 718, and 769, are open. 687 is open too, and its script needs more CPUs than the run gave it. The 66 new CTest entries with real processes at 28236784 passed 20 times each, 60 at a time on 20 cores.

## Testers of the speed changes

Five testers, all models, had about 30 minutes each on real processes. None saw a message lost, repeated or reordered.

| Part | Finds | Regressions among them | What held |
| --- | --- | --- | --- |
| The TLS handshake | 780, 783 to 785 | 783 | The verdicts of 0.5.0 in 154 certificate cases and 1,500 mutated handshakes. OpenSSL 3.1 to 3.6 |
| The monitors' fixes | 786, 787 | Both | 770, 769, 771 and 687. The restored `test_lost_revocations.py` equals its earlier version |
| Idle sessions, the map and dials | 788, 800, 802 | All | 30,000 confirmations within 2 s, the longest 1.99 s. 258 dead connections replaced within 8.6 s |
| Admission, coalescing and congested paths | 789 to 799, 801 | All but 791, 797, 798 and 801 | 1.9 million coalesced messages. Nothing refused at 0.8 of the capacity |
| The fixes of those finds | 804, 805 | 804 | The erasure of secrets under valgrind and without AVX-512 |

787, 797, 798, 801 and 805 are open. 794 and 799 were fixed by undoing the limit on congested paths, so 773 is open again.
That undo, the bound of 804 and the turns beside a stuck replica (ebc862c7) had only their scripts. The last got its test later: `StuckTurnsTest`.

On fd60d5fb, 138 of 141 earlier scripts passed. 657 and the second script of 718 fail as before, and 687 needs more CPUs than the runner gives. The upgrade of a running 0.5.0 cluster passed.

**Checks that changed:**

| Check | Change | Review |
| --- | --- | --- |
| The session simulator's guaranteed share | It excuses a refusal while the product reports the receiver's limit | Weaker. It could not see a stale or unfair limit, such as 790, 793 and 796, which have scripted tests. It has changed again, below |
| The tests of 693 and 694 | Their sources wait as `send_wait` does | Easier. The old load of 693 is an expected failure, and that of 694 runs again |
| `WaitingSenderFillsALongPathAndParallelWorkers` | A tenth of the rate, in more cases | The old case is restored beside it |
| Two tests of `SendCoalescer` | Holds may end after 150 ms, and the sleeping loop is less often runnable | They follow the design |
| `LazyAckTest` | Admission is off, because a report carried the ack | [Restored](changed-checks-0.5.1.md) for four of its five tests |
| The eviction check | It also samples its condition at the eviction (seed 7939) | The condition is the same |
| `test_known_issue_cpu_shortage.py` | Twice the busy loops, because the handshake is cheaper | The assertion is the same |

**Untried leads:**

- A key change erases 16 KiB of the stack inside `send`. On aarch64, the registers v8 to v15 are not erased.
- Admission: tenant weights, 3,000 tenants and small memory limits on real processes, a receiver of 0.5.0, and a reset or a pause during turns.
- `SHORT_ACK` on paths with delay. A session whose call is confirmed but unanswered may delay `is_slow`.
- The recovery's query for revoked keys blocks the lane of the crash check for 2 s.
- Session seeds 81327, 102068 and 406565 show the known gap beside a stuck replica.

## Testers of da47d6c8

Three testers, all models, had up to an hour each, on a machine with a load average of 60 to 190. None saw a confirmed write or message lost, repeated or reordered.

| Part | Finds | What held |
| --- | --- | --- |
| The recorded history | 814, 815, 824, 828 | 36 runs with 3.3 million deliveries and 346,447 writes, 22 with packet delay and 13 beside 0.5.0 |
| The core and its connectors | 811 to 813, 816, 825: **all regressions of admission against 0.5.0** | 759,000 messages of the C API under 234 faults. No clear slowdown in C++, C, Python or `pipe`, on that busy machine |
| The operator's tools, and tenants at the monitors | 807 to 809, 817 to 819, 826, 827 | 476 random operator steps beside 44,500 transactions |

The record did not confirm the times of B4, S7, D9 and F7: it had 618 deliveries over 1 s, mostly on saturated cores, and none was repeated on idle ones.
It did not check B10, B11, B13, S15 to S17, F3 to F6, F8 to F11, A2 to A8, D7, D13, D14, M4, M7, M13, M15, M17, T4, C1, C3, C5, K1, K2, K4 to K6, U3, U4, O3, or O5 to O10.

## Testers of the fixes that followed

Five more had 15 to 35 minutes each.

| Part | Regressions by those fixes | Other finds | What held |
| --- | --- | --- | --- |
| Tenants and isolation | 829 to 832 | 834 | 51,086 messages under faults |
| The monitors | 839, 841, 843 | 840, 844, 845 | 450 kills and 112 rebuilds. Equal stores beside 0.5.0 after 1,800 transactions |
| Verdicts and commands | 835 to 837, 849 | | Ten zone cuts that included monitors |
| Admission and compaction | 842, 846, 847, 851 | 854, 855 | 216,000 messages with compacted payloads |
| The monitors again | 858 to 860 | 861 | 18,761 writes of one monitor under 56 faults |

847 and 849 were fixed by undoing their causes. No tester has tried the fixes of 806, 845, 856 or 858 to 861, or the last one of J33. Those of 837, 842, 846 and 851 had only their scripts.

**Checks that changed:**

| Check | Change | Review |
| --- | --- | --- |
| The session simulator's cause of `outcome_unknown` | A running replica's stall of 1.25 s suffices, not 9 s. It now also checks the call's age | Weaker, and follows the product. [It stays](changed-checks-0.5.1.md) |
| `BlockedWaiterLeavesASingleRequestToOthers` | A share of the throughput replaces it, with a test on two real loops | [Restored](changed-checks-0.5.1.md): a gap may have at most 1 s |
| The tests of a handler's shares | The simulated loop uses the product's queue | The same bounds |
| Three tests of the only monitor's damage | They run without space for a checkpoint | Narrower: they missed 841. `CheckpointTest` now has those cases |
| The test of 838 | It lost its half with `reinstate` | Stricter on the new behavior |
| The sweep of zone cuts with monitors (new) | It excuses the flag of a daemon that no host with a monitor reaches | That flag can last for nearly the whole cut |
| The session simulator's guaranteed share | It no longer asks the product for its limit | Stricter than before, and [still weaker](changed-checks-0.5.1.md) than in 0.5.0 |
| `FlippedBitInStoreIsNeverServed` | It also damages the checkpoint, which would repair the store | As strict. [A second test](changed-checks-0.5.1.md) keeps the checkpoint |
| The tests of withdrawals and of a follower's watch | [Their setup](intermittent-tests.md) | As strict |

**Untried leads:**

- `status` exits with 0 while two followers cannot reach each other, although the leader's loss then stops writes.
- A waiter with a TTL of 1.4 s lost its position once, while one monitor lost 30% of its packets. `load_leases` clears `has_expired` while an expiry can be in the log.
- `AbandonedWrites::start_cancellations` waits for every earlier write, which may itself wait for a cancellation.
- Bursts at 0.75 times a handler's capacity had 1% refused, and earlier builds none. The fix for late slow readers may double a wait beside paused daemons.
- After the fix of 851, a receiver's large batch takes 21 s through `send_wait`, against under 1 s in 0.5.0.
- With 5 to 10% packet loss, the new port check failed `status` in 2 of 80 calls. It ignores `--timeout`. `daemon release` can share an epoch with a later `hold`.
- A power loss during a checkpoint, and compaction through C or a `BufferPool`.

On cf35b3e6 and an idle machine, 115 of the 117 outside scripts of bugs 600 to 701 passed, 695 among them. 657 expects the behavior that the headers had wrongly described, and 687 needs more CPUs than the runner gives.
The upgrade of a running 0.5.0 cluster passed. `make power-loss`, `make audit`, `make demo`, the soak and the suite on two cores have not run since these fixes.

## The last testers

Nine testers, all models, had 10 to 50 minutes each on real processes, at a load average of 60 to 280. None saw a message lost, repeated or reordered, or a lock with two holders.
The first four tested da8f3a00, and the others the fixes that followed.

| Part | Finds | Regressions among them | What held |
| --- | --- | --- | --- |
| The recorded history | 869, 876, 880 | 869 | 30 million assertions. The times of B4, S7, D9 and F7 on idle cores |
| The operator's tools | 863, 864, 871, 872, 874, 877 | | 1,351 random steps beside 393,000 writes |
| The core and the client library | 862, 865, 867, 868, 870, 873, 875 | **All, against 0.5.0** | 1,771 holds of locks under 68 faults |
| C, asyncio, fences and the guides | 878, 881, 897 | 878, 881 | A watch across a leader's kill, and forks |
| The fixes of the monitors and locks | 883, 884, 886, 888 | All but 886 | 4,005 map writes, nine forced recoveries and 4,207 acquisitions |
| The fixes of admission | 887, 889 to 894 | All but 894 | 40,000 deliveries in a Python mesh |
| The fixes of the map and the verdicts | 895, 896 | Both | 48 forced recoveries and 32 zone cuts |
| The second fixes of admission | 898 to 901 | 898, 900 | 720,000 messages under 122 faults |
| The recorded history again, and the fixes of 895, 896, 900 and 901 | 902 to 904 | 902, 903 | [18 million assertions](release-checks-0.5.1.md). Six more zone cuts |

Every one of them found a new bug, so further testers would find more. No tester has tried the fixes of 897, 903 and 905. Those of 870 to 872 were only read, and those of 883, 886 and 888 had only their scripts.

The record did not check B13, M17, btrfs in K1, forks in S9, or parts of C1, C5, K4, O7, O9 and O10. B10 and B11 had only 24 daemons, and several promises had under ten samples.

**Untried leads:**

- `check_remaining_stores` counts a peer with only log damage as not intact, and permits the removal of the only intact voter while that voter lags.
- A new leader whose backlog enables feature version 3 may write a map value without a reservation. A daemon at the lost copy of a kept epoch may satisfy `min_map_epoch` without that epoch's value.
- A revocation that a monitor knows only from a peer, across its restart and a recovery.
- Each crash in a rebuild's replay leaves an archive of the store's size. A clean stop waits for a whole rebuild. A `max_retained_log_mib` near `retained_log_mib` lets the log pass the checkpoint.
- `shutdown` of a server with static addresses waits for a hung disk. A frozen configuration directory blocks a monitor's stop.
- Two pauses of a receiver under 0.2 s apart get a light load refused, also in 0.5.0. A peer that was slow, and is then paused and killed, can keep its sender at the old rate (3 of 8 runs).
- A queue limit of exactly 1 GiB counts as the default, so it shrinks instead of failing the start.
- `seqlink lock` exits with 1 if its program deletes the lock's key. A fenced client's `acquire_lock` with a timeout of 0 gives `timed_out` on a held lock, not `fenced`.
- Zone cuts and admission with packet delay. A zone link's MTU fault beside a daemon without sessions across it was flagged, but had no mark-down within 18 s.
