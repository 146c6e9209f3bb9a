# A backup replaced a symbolic link or a FIFO

**Found by** the tester of the store's leads, a model.

**Symptom.** Exit status 0, and nothing at the link's target or at the FIFO's reader.

**Cause.** The final `rename` replaces whatever has the name.

**Fix.** The path is resolved first. A special file, a dangling link, a missing directory, and a link into the data directory are refused.

**Test.** `test_backup_follows_a_link_and_refuses_a_special_file`. The original script passes.

**Cost.** None.
