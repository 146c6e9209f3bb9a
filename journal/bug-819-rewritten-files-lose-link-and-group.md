# Bug 819: `set-address` and `renew` replaced links, and dropped a file's group and mode

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** The target of a linked `seqlink.toml` kept the old address. A renewed key was no longer readable by its group.

**Cause.** Both used the atomic write of the library's own files, which renames a new file over the path.

**Fix.** `rewrite_user_file` resolves the link, and keeps the group and the mode. A key never keeps the access of other users.
It follows no user's link to another user's file, because a process could otherwise have root overwrite any file.
The first version caused bugs [835](bug-835-renewed-key-opens-to-its-group.md) and [836](bug-836-failed-renew-splits-key-and-certificate.md).

**Tests.** `test_rewritten_files_keep_their_links_and_modes` and the two tests after it, and the tester's script.

**Cost.** None.
