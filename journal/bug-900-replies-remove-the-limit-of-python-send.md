# Bug 900: Python's `send` timed out while its replies were queued

Found by a tester, a model. A regression from the fix of [bug 881](bug-881-python-programs-block-each-other-in-send.md), in no release.

**Symptom.** A thread sends 1,000 messages, and then receives their replies. From the second round on, single sends waited for 2 s.

**Cause.** Each queued reply let more messages pass the waiters' limit. That backlog grew like an overload, so the window refused the sender until it had drained.

**Fix.** Only events on the message's channel or a lower one count. By the channel rule, an answer is on a higher one. A peer that answers on the same channel still causes it.

**Test.** `test_queued_answers_do_not_raise_the_limit_of_a_send` fails without the fix.
