# Bug 631: `blocklist add` with an incomplete peer name fenced another ID

**Found by** a tester of 0.5.0. `NAME#NUMBER` added `NAME@0000000000000000`, and the command exited with 0.

**Cause.** That is the form of a peer name of release 0.4.0, whose clients share the number 0. `get_client_id` maps every other malformed suffix to it too.

**Fix.** The command converts only a complete peer name, and refuses the rest with `invalid_argument`. `test_previous_release.py` now passes the shared ID itself.

**Test.** `test_python_client_is_fenced_by_the_command_and_the_entry_survives_a_restore`.
