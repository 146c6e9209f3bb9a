# Review of the proofs that a known issue cannot be fixed

This is a model's review. That model wrote neither the code nor the proofs. For each proof, it looked for an input that differs between the two runs, for a design that avoids them, and for a
failing case that the proof omits. A statement is from reading unless it names a test or a run.

A **proven limit** has no fix under the stated assumption. It is one sentence in `docs/concepts/`, and its expected failure is marked `proven_limit` or `ProvenLimitTest`.
A **design choice** has a fix that was rejected for its cost. It stays a known issue, like an **open** one.

| Case | Verdict | Reason |
| --- | --- | --- |
| [Two disks of 0.1.0 were mixed](bug-025-init-over-old-disk.md) | Proven for a mix that equals a legal disk. Otherwise open | The proof gives one such mix, but the code accepts others. That of the deleted expected failure has tables with two RocksDB database IDs, and a manifest later than `CURRENT`. That test is restored. The proof also omits an unused disk of 0.2.0, which has no test |
| [The only monitor is rolled back and rebooted](bug-019-lost-end-of-the-log.md) | Proven for the whole machine. A design choice for the directory alone | A file outside the directory need not be written at each commit: the volume's name at each start would expose every copy of a stopped monitor. Its cost is a second durable location |
| [A log write was lost under 0.3.0](bug-001-failed-fdatasync.md) | Proven | No durable byte depends on the lost value. The prefix is kept |
| [A restore after nine histories of 0.3.0](bug-155-restore-lowers-incarnations.md) | Design choice | Some number of histories defeats any constant, but 8 was chosen: about 25 fit below 2^53, at the cost of the clock's range. One history of 0.3.0 after one of 0.4.0 is still a trigger too |
| [A recovery's survivor has an outdated list](bug-053-recover-counts-learners.md) | Proven | Both assumptions are requirements of the product. `MissedAdditionsTest` shows a refusal if any reachable file differs |
| [A machine is reverted to before the growth](bug-151-stale-disk-of-a-former-only-voter.md) | Proven | The refutation by a client with a current file failed: in a run, that client did not read the old value. It refuses a first list that omits most of its configured monitors. For any other list, its file can be that of a correct cluster |
| [A second cluster has the same ID](bug-020-second-init-and-shortened-list.md) | Fixed for `init` and `restore`. A design choice for a kept seed | A seed from `init` without `--monitor` takes its list from the configuration file, so a copy with a short list forms a second cluster (run). The seed of `seqlink cluster init` waits for its members (run). Requiring `--monitor` would end it |
| [A short list is confirmed for disks of 0.1.0](bug-020-second-init-and-shortened-list.md) | Proven | Those disks hold no count. Their only evidence, the vote's index, is checked |
| [An address that no other daemon can verify](bug-034-daemon-without-peers.md) | Design choice | The argument holds for daemons and monitors. But clients run this library and have a monitor session, so they could report their dials. That would let tenants change the cluster's health |
| [The only daemon crashes](bug-086-late-crash-detection.md) | Design choice | Monitors could probe it |
| [A daemon crashes behind a proxy that waits](bug-086-late-crash-detection.md) | Proven | It assumes that reset connections and one lost SYN must cause no mark-down, which a reconnect storm requires |
| [A static server has lost its incarnation](bug-059-clients-locked-out.md) | Proven | `update_peer` gives a number without a time. The code uses the evidence in each case that has some |
| [A write first meets the damage of every store](disk-repair.md) | Open | No proof is claimed. The other keys are readable, and a check before the proposal would cover writes |
| [A new leader gets an older boot](bug-030-unseen-boot.md) | Since fixed, except for a leader whose clock is ahead. A second review found that proof to hold | Of the first proof: "Ages from different terms share no clock" is wrong. The new leader was a follower when the replacement's boot committed, and can compare that time with the other's age on its own clock. The code also fails if the replacement is only cut from the monitors, although its peers then report contact |
| [A stuck request behind a backlog, and an overtaken one](bug-199-backlog-shows-as-stall.md) | Both proven | They assume that the library sees only dispatches and confirmations, and that a moving queue is healthy. The second has no expected failure, because `OvertakenRequestShowsBesideAnOlderBacklog` requires the opposite verdict on the same events |
| [A copy of a running monitor has the live name](volume-directories.md) | Design choice after a kill. Not a limit during the run | Files that are never rewritten would avoid it. It is within no budget for the only monitor, whose confirmed writes it destroys. In a run that replaced the files, that monitor kept confirming writes into an unlinked segment, and served without them after a reboot. That was detectable, and became bug 229. In the same run after its fix, the monitor confirms no further write, but one from before the replacement is still missing after a reboot |

The expected failures of copied and reverted disks are in `test_copied_disk_known_issues.py`. The limit of a lost log write has an ordinary test, `test_gap_in_the_log_above_the_store_keeps_the_prefix`.
