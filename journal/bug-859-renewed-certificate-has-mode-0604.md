# Bug 859: a rewritten certificate got the mode 0604

**Found by** the tester of the fix of [bug 819](bug-819-rewritten-files-lose-link-and-group.md), a model. That fix caused it.

**Cause.** If the user could not keep the file's group, the new group got no access, although all other users had some.

**Fix.** It gets the access of the other users.

**Test.** `test_group_that_cannot_be_kept_gets_the_access_of_other_users`.
