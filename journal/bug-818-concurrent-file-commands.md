# Bug 818: concurrent commands left unusable files in a cluster's directory

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** Two `cluster renew` exited with 0, and left keys that differ from their certificates. Two `set-address` lost one address.

**Cause.** Only `init` and `up` locked the directory.

**Fix.** Every command that changes the files takes that lock. `monitor add` and `remove` hold it only while they edit the files.

**Test.** `test_command_waits_for_the_lock_of_the_directory`, and the tester's script.

**Cost.** These commands wait for a running `cluster up`.
