# Withdrawn calls slowed an asyncio task permanently

**Found by** the tester of the clients and connectors, a model. The fix of bug 14 had caused it.

**Symptom.** After one pause of a replica, with 6,102 withdrawals, each event cost the primary about 1,000 us of CPU time instead of 30.

**Cause.** Each withdrawal added a callback to the receiving task, and an entry that every `receive` visited. The entry was to end with its ticket, but asyncio stores a copy of the
context with each callback, and that copy kept the ticket.

**Fix.** A task or job has one entry and one callback, and a call leaves that entry when its hold ends.

**Test.** `test_handled_withdrawals_leave_nothing_in_their_task` counted 52 callbacks before, against 2. The tester's script now measures 27 us before and 16 us after 17,289 withdrawals.

**Cost.** None known.
