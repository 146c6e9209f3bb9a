# Single-threaded Python servers waited for each other

**Found by** a tester of the Python module, a model, by reading. The lead engineer, a model, reproduced it.

**Symptom.** Two programs send each other 400 empty requests, and answer each with 16 MiB from a plain `receive` loop. They follow the channel rule, and there is no fault.
41 of 800 replies to calls were rejected, and the run took 36 s. With plain messages, 39 raised `PeerStuckError`.

**Cause.** `reply` waits for memory that only the peer's `receive` frees, and the peer's thread waits in its own `reply`. The cycle ended only when each took the other for stuck.
A C++ handler never waits: it defers beyond the bound, and then only higher channels are dispatched.

**Fix.** The module does the same. If a deferral would wait while events of a higher channel are queued, it defers one message within the send limit, and up to 64 of those events of each peer
go to the front. In any cycle, the program that handles the lowest channel has such events. A session's channel gets the next overdraft only after its confirmation has advanced, so a peer that
reads nothing costs one more message.

**Rejected, by reasoning.** Holding the lower channels back while the gate is closed would make `receive` return nothing beside queued events. An overdraft for each queued event would let a third
peer's messages fill the limit for a paused one.

**Tests.** `test_servers_in_a_ring_answer_every_request` failed before, for rings of two and three. The run above now takes 8 s on two cores, with no failure.

**What remains.** With `receive_batch`, each program can already hold more requests than its send limit has room to answer. It receives nothing until it has answered them all, so the library
can only exceed the limit, confirm messages that the program has not seen, or fail a reply. The sizes of the replies are unknown when the batch is formed. It fails the reply, visibly:
`test_servers_with_batches_answer_every_request` is the expected failure.
