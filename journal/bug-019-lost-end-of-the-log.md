# A lost end of the log was not noticed

**Found by** a model that read the journal's admitted limits.

**Symptom.** Reproduced on 0.3.0: one monitor, 20 confirmed keys, SIGKILL, and the last segment deleted. The monitor led again with 0 keys, and logged no error.

**Cause.** A shorter log is a valid log, and nothing outside the segments said how long it had been.

**Fix.** Three kinds of evidence quarantine the disk.

- The new file `LAST_WRITE` names the latest write with entries. It is written after that write's `fdatasync`, so it is never ahead of an intact
  log. It does not count if the store holds those entries, as after a clean stop.
- For the only voter, `LAST_BATCH` is ahead of the log and the store. A follower can rightly be, so the rule does not apply to it.
- For the only voter, the write marker names a later write of the same disk. Write IDs used to start at a random number in each process. They now ascend, with a random step
  below 2^32 at each start, and a marker up to 2^40 above the disk's ID is later. The marker of an unrelated disk falls there with a probability of 2^-23.

With several voters, a marker that does not match still makes an unproven start, and the peers supply the rest.

**Rejected on paper.** Segments of a fixed size show a truncation, but not a deleted file. The number of the last segment in the superblock shows only the
reverse, and costs an `fsync`.

**Tests.** `test_lost_end_of_the_log_is_quarantined_until_the_operator_accepts_it`, `test_lost_end_of_the_log_costs_nothing_if_the_store_holds_it` and
`test_earlier_copy_of_the_only_monitor_is_quarantined`. Two tests of clients roll back the only monitor to cause an unnoticed loss, and now also remove its marker.

**Cost.** One `pwrite` for each log write with entries, not measured. A truncated log counts as an empty disk instead of a stale one. Two copies of a disk
reach the same write ID with a probability near 2^-32 instead of 2^-63.

**A hole in the first fix,** from the tester of the disks, a model: a copy from before the first start had no write ID, so the marker seemed to be another disk's. `init` and `restore` now
draw the first ID. The test is `test_copy_of_the_only_monitor_from_before_its_first_start_is_quarantined`.

**Two more holes,** which the first fix admitted.

- A power loss could take the last update of `LAST_WRITE` too. The only voter now syncs that file before it confirms a write, which
  `test_only_monitor_confirms_no_write_before_the_end_record_is_durable` checks. In three alternating runs of 500 puts at a load average of 130 on 32 cores, the medians went from
  2.05, 1.69 and 0.66 ms to 7.25, 2.22 and 1.16 ms. With more voters, a shorter log is a stale disk within the fault budget, so they do not pay that `fdatasync`.
- A copy from the `init` of an earlier release has no write ID. It now takes one from its cluster ID and name, so each copy has the same. Such a copy was accepted in 3 of 3 runs
  before, and quarantined in 3 of 3 after. The test is `DiskRecoveryTest.MarkerShowsThatACopyOfADiskWithoutAWriteIdHasRun`. Counting every marker as later was rejected on
  paper, because it would quarantine a new cluster's disk at a reused path.

**What no fix can cover.** If the only monitor's whole directory is rolled back and the machine reboots, each byte that it can read is as after an ordinary reboot at the time of the
copy, from which it must start. A client that has seen a lost write still gets `corrupt_data`. Likewise, the marker of a process of 0.3.0 is a random number, which proves no order.
`test_earlier_copy_of_the_only_monitor_is_quarantined_without_an_ordered_marker` has the expected failure of both.

## Since release 0.5.0

A stale disk abstains instead of being quarantined ([bug 193](bug-193-proven-rollback-is-served.md)). The expected failure became a limit of the fault model, by this proof.

**Claim.** No implementation has both of these properties for a cluster of one monitor:

- (A) After an ordinary reboot, the monitor answers a new client's read without an operator, while no other process runs.
- (B) After its disk is rolled back and its machine reboots, it gives no client a value that a confirmed write has replaced.

**Model.** The monitor's inputs are its machine's persistent storage, memory that a reboot clears, the boot ID, clocks, random numbers and messages. A rollback
replaces all persistent storage that the monitor can write with an earlier image, as the snapshot of a virtual machine's disk does.

**Proof.** Take a run in which `put(k, old)` is confirmed, and the monitor stops at time t0 with the image I. Continue it in two ways.

- Run 1: nothing runs until t2, when the machine reboots and the monitor starts on I.
- Run 2: the monitor starts, confirms `put(k, new)` to a client that then exits, and stops. I is restored. At t2 the machine reboots, and the monitor starts.

In both, a new client then reads k. From t2 on, the storage is I, the memory is empty, the clocks are equal, and the only messages are those of a client without any state. The boot ID and
the random numbers do not depend on the past, so both runs can draw the same. By induction over its steps, the monitor behaves identically. By (A) it answers in run 1, and the only
correct answer is `old`. So it answers `old` in run 2, which violates (B).

**The assumptions are tight.** Without the reboot, the write marker differs, and the disk abstains. A client that has seen `new` sends its position, and is refused. With more
voters, the others' disks differ. A second file outside the data directory would expose a rollback of that directory alone, but not that of the machine. It would add a synced write
on another device to each commit, and a second thing to restore. A hardware counter is outside the model. The same proof covers a cluster whose monitors are all rolled back and rebooted.

The marker of release 0.3.0 is a random number that is independent of the earlier disk's IDs. It has the same distribution after a rollback as after moving a current disk here, so
that start is unproven too. Only the first start after 0.3.0 can meet it.
