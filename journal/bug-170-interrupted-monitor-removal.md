# An interrupted `seqlink monitor remove` could not be repeated

**Found by** the tester of deployment, a model.

**Symptom.** After Ctrl-C during the edit of 2,400 files, the repeat failed with "not in the member list", and 2,258 files kept the monitor.
`monitor add` of a successor at that address then exited with 0, and made those files invalid.

**Cause.** The repeat looked for unfinished edits only in its own configuration file, which is written first. `add` and `set-address` checked only that file for a duplicate address.

**Fix.** Both checks cover every file. A removed monitor's own entry in its own file is exempt, because the removal leaves it.

**Test.** `test_interrupted_removal_can_be_repeated` and `test_duplicate_address_in_any_file_is_refused` fail without the fix.
