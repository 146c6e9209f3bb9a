# Python's `flush` waited for later messages

**Found by** the tester of the clients and connectors, a model.

**Symptom.** While another thread kept sending, `Session.flush` raised `TimedOutError` after 10 s, or never returned, although every earlier message was confirmed after 0.3 s.

**Cause.** To run signal handlers, the module called the C++ `flush` again every 100 ms, and each call took new targets. [Bug 41](bug-041-flush-waits-for-later-messages.md) covered only one such call.

**Fix.** `PendingFlush` takes the targets once, and both languages wait for it. The end of a `with` block still takes new targets in each round, because it closes the
messenger next, which would return the later messages. `seqlink pipe` flushes on the only thread that sends.

**Test.** `test_flush_ignores_the_later_messages_of_another_thread` timed out before.

**Cost.** A `flush` allocates once, and takes the link's mutex twice more. Not measured.
