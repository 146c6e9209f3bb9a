# Bug 836: a refused link made `cluster renew` replace only the key

**Found by** the tester of the fix of [bug 819](bug-819-rewritten-files-lose-link-and-group.md), a model. That fix caused it.

**Symptom.** The certificate was a link that the command refused to follow. It had already replaced the key, so the process no longer started.

**Fix.** A link that cannot be followed is replaced by the file, as in release 0.5.0. So a link causes no error. Checking every path first was rejected on paper: a renewal that worked in 0.5.0 would still fail.

**Test.** `test_root_keeps_the_group_and_follows_no_link_of_another_user`, and the tester's script.
