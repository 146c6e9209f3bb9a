# An interrupted `seqlink-monitor restore` could not be repeated

**Found by** the tester of deployment, a model.

**Symptom.** After Ctrl-C, the repeat failed with "the data directory already holds a monitor's disk", and `dump` with "the disk is empty".

**Cause.** Only an error removed the unfinished databases. `init` had the same defect.

**Fix.** Both commands keep a file `unfinished` in the directory while they write, and delete the databases beside it, unless there is a superblock or a file `incarnation`.
A signal handler would not cover SIGKILL or a power loss. Deleting all databases without a superblock would destroy a disk that has lost only that file.

**Test.** `test_killed_restore_can_be_repeated` fails without the fix. `test_restore_refuses_a_disk_that_has_run_since_the_interruption` checks the refusal.
