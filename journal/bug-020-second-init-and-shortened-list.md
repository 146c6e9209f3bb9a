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
