# A killed run of root left files that the service could not open

**Found by** the tester of the guards, a model.

**Symptom.** After SIGHUP, 6 files belonged to root, and the service exited with "Permission denied".

**Cause.** Only a destructor restored the owner.

**Fix.** Root takes the directory's owner as its effective user before it opens anything, so the write marker has that owner too. It keeps its capabilities, because
the configuration, the credentials and a backup may be readable only by root. A backup file still belongs to root.

**Test.** `test_killed_run_of_root_leaves_only_files_of_the_owner`. The original script passes.

**Cost.** On another user's directory, root needs `CAP_SETUID`, `CAP_SETGID` and `CAP_SETPCAP`.

**A regression of the first fix,** from the tester of the disks, a model: the marker that 0.3.0 had created as root was refused after the upgrade, so every start was unproven. A marker of the
real user is now accepted and given to the owner. The test is `test_root_keeps_its_write_marker_when_it_first_works_as_the_owner`.
