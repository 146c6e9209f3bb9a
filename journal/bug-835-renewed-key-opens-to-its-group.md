# Bug 835: `cluster renew` made a key with an ACL readable by its group

**Found by** the tester of the fix of [bug 819](bug-819-rewritten-files-lose-link-and-group.md), a model. That fix caused it.

**Cause.** It copied the mode without the ACL. With an ACL, the group's bits are its mask.

**Fix.** The ACL is copied, an inherited one is removed, and a failure of either gives the group only the access of other users. A key that all users could read gets the mode 0600 again.

**Tests.** `test_renewed_key_keeps_its_acl` and `test_renewed_key_is_not_readable_by_other_users`.
