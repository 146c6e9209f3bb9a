# `set-address` lists an address twice in the file of an issued monitor

Found by the tester of the deployment fixes, a model. A member took the address of a monitor that was issued and not yet added, which then exited at its start with "listed twice".

**Cause.** The check for duplicates exempts a file's own monitor, so that a successor can take a removed monitor's address. The edit then wrote the duplicate.

**Fix.** The edit deletes the moved monitor's table from such a file. A refusal would also stop that successor, because the files do not tell a removed monitor from an issued one.

**Regression,** from the tester of this fix, a model. The first form skipped the file. Its outdated table then made `monitor add` refuse the address that had become free.

**Test.** `test_file_of_a_nonmember_gets_no_duplicate_of_its_own_address`, which failed before.

**A consequence,** from the tester of the final fixes, a model. No later command restored the deleted table, so that monitor joined with a warning about its member list.
Its own `set-address` now adds the tables that its file lacks, from the administrator's. `monitor add` completes every file from the committed member list.
Neither overwrites a table, because `set-address` precedes a move, and the member list then has the older address.
The tests are `test_displaced_monitor_lists_every_member_after_its_move`, which was the expected failure, and `test_monitor_add_completes_each_file_from_the_member_list`.
