# A call's deadline was early after a pause

**Found by** the tester of sessions, a model.

**Symptom.** After a pause of 300 ms, up to 1,257 live calls looked expired to the server.

**Cause.** The loop read the clock once before it read its sockets, and added each call's timeout to that time.

**Fix.** Each read, also that of a tick, takes the time after `recv`. The tester's script now has 0 early deadlines of 1,494,686.

**Test.** `DelayedReadTest`.

**Cost.** One clock read for each socket read.
