# Bug 202: the goodput of client writes collapsed under overload

**Symptom.** At twice the capacity, 60 daemons on three cores completed 26,000 writes a second, against 54,000 just at the capacity. A message cost 27 us of CPU time instead of 10.

**Cause.** After a round of 80 ms, the standby thread polls, because it takes the round for a blocked handler. From then on every send was written at once, so that it would not wait for that handler.
A system call for each message made the round longer, and the next one too. The other cause, queues without a bound on their delay, is that of [admission](admission.md).

**Fix.** Only the handler that the standby thread has seen running writes at once. That alone raised the goodput from 26,000 to 56,000 a second, in one run each.

**Wrong guess.** The cost was first blamed on cache misses and page faults of the long queues.

**Test.** `DispatchRoundTest.LongRoundOfShortHandlersKeepsBatchingItsSends`.
