# An old disk after a second `init`, and a shortened list at an upgrade

Found by a model that read the journal's admitted limits. There are three cases, and each was reproduced on real processes.

## An old disk brings its log back

After `seqlink-monitor init` on two of three disks, release 0.3.0 served the third disk's keys, with a healthy status and no fork.

The new disks counted as initialized, so the rule "all replied, and a majority is initialized" applied. But the old disk stores a confirmed
generation of each name, and a disk stores its own generation before it recovers. A disk with an empty log and no generation, under such a name,
is therefore known to be replaced. If those and the empty disks exceed F, the cluster now waits. The operator either initializes the remaining disks,
or keeps their log with `monitor recover`, which forks.

Up to F such disks are undecidable: they are the same bytes as a mistaken `init` of a wiped minority, from which the fault budget promises an
unattended recovery. So is a name that never ran in the old cluster, whose disk is the same as at a first boot.

Tests: `ForcedRecoveryScenarioTest.OldDiskBesideAnInitializedMajorityWaitsForTheOperator` and `InitializedMinorityCatchesUpWithoutTheOperator`.

## A client of only the second cluster

One monitor was initialized with a list of itself alone, and its file and a client's were edited to match. Without its `cluster-directory`, that client
commits writes there, before and after this change. This is undecidable. Both processes have exactly the files of a correct cluster of one
monitor, and receive no message from the other cluster. The first such message stops the monitor.

Expected failure: `test_client_of_only_a_second_cluster_is_refused`.

## A shortened list for disks of 0.1.0

Such a disk stores no list and no count. Its vote, however, is an index in the list of that time. A monitor now refuses to start if that index is
beyond its configured list. Of the four disks in the fixtures of `monitor.0` and `monitor.1`, one refuses a list without `monitor.2`.

The other three are undecidable: a cluster of two monitors writes the same records. The operator's confirmation remains the only guard for them.

Test: `test_released_disk_refuses_a_list_that_omits_its_vote`. Two existing tests needed the shortened list to be accepted, and now use the fixture `clean`.
Expected failure: `test_released_disks_refuse_a_list_that_omits_a_stopped_monitor`.

## The proof for a shortened list

Assume that the disks of a cluster of 0.1.0 must open, with the list that their operator configures and confirms.

- Run 1: monitors 0 and 1 form a cluster, elect monitor 0 in term 1, commit a write, and stop.
- Run 2: monitors 0 to 4 form a cluster with the same ID, and do the same. After 0 and 1 have stopped, the others commit a second write, and stop.

A disk of 0.1.0 holds the cluster ID, its own name, the term, the vote as an index, the entries and the store. None depends on the number of monitors, so disks 0 and 1 hold the same records in both runs. They now start with a
list of those two, which the operator confirms, and no other process runs. They must serve in run 1, so they serve in run 2, without the second write. No later release can add to what 0.1.0 wrote. The omitted disks are not changed.

## No second cluster under an existing ID

The second case was undecidable only because `init` accepted an ID. In 0.5.0, `init` and `restore` draw it, and a monitor refuses a disk whose ID differs from its configuration file's.
`test_no_command_forms_a_second_cluster_under_an_existing_id` replaces the expected failure.

One exception remains. The machines of `seqlink bench` derive their disposable cluster's ID from its authority without any message, so `init` accepts an ID that starts with `bench-`. No drawn ID does.

A disk from `init` or `restore` without `--monitor` took its list from the configuration file, so a kept copy of it could form a second cluster under a shorter list. Both commands now need `--monitor`, except under such a disposable ID.
The test is `test_first_disk_needs_a_member_list`.
