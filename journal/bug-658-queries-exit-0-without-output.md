# Bug 658: three queries exited with 0 if their output could not be written

**Found by** a tester of 0.5.0.

**Cause.** The list of the commands that only read lacked `events`, `slow-calls` and `election leader`.

**Fix.** It has them. No other subcommand only reads.

**Test.** `test_status_tells_whether_a_change_was_applied`.
