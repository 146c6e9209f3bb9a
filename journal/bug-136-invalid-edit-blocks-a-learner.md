# An invalid edit kept a learner from voting

**Found by** the tester of the operator's tools, a model.

**Symptom.** With a misspelled key in the leader's file, and its first certificate renewed and revoked, `monitor add --wait` exited with 3 and blamed the address.

**Cause.** The checks of a learner's address and of a successor loaded the file and the credentials in one step, and used those of the start after any error: bug 95's mistake, in two more places.

**Fix.** Both take the credentials and addresses that the reloader has applied, and read no file.

**Test.** `test_invalid_edit_does_not_block_a_learner_after_a_renewal` failed before. The successor's check shares the code that provides them, and has no test of its own. The tester's script passes.

**Cost.** None.
