# Bug 758: in a grown cluster, a monitor that lost its log stopped as "a separate cluster"

A tester of the fix of [bug 600](bug-600-reinstate-forms-second-cluster.md) grew a cluster from one monitor to three, and deleted one monitor's log. That monitor stayed `failed`, and advised deleting its data directory.
Release 0.5.0 did the same, except for an added monitor that had never restarted.

**Cause.** The check for a wrong `init` took a log without a write for a disk that has never run. The log that a repair creates has no write either, and takes the cluster's initial list from the superblock.

**Fix.** The check applies only to a disk that is initialized and does not abstain, as `init` and `restore` write it.

**Test.** `GrownClusterTest.MonitorThatHasLostItsLogCatchesUp`.
