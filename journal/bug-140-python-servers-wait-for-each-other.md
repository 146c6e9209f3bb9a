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

**Two remainders, each found by a tester of that fix, a model.** One overdraft is too few for several replies to one request. And it was spent on any peer's event, such as a heartbeat, whose `receive` frees
nothing of the target: 10 to 14 of 800 calls were rejected, and 28 to 45 of 1,200 in a mesh of three.

A peer can wait for memory only if many bytes are queued. So while the queued higher channels hold 1/256 of the send limit, the overdrafts continue, until the target holds two thirds of that limit.
The tester's script then passed 2 of 2 runs in each form. `test_servers_in_a_ring_send_several_replies_to_each_request` and `test_small_message_of_a_third_peer_does_not_leave_two_servers_waiting` failed before.
The cost: beside such events, a peer that reads nothing can hold two thirds of the limit, not about half.

| Replies to each request, with a limit of 256 MiB | Failed replies before | After |
| --- | ---: | ---: |
| 4 of 4 MiB, two servers | 203 of 480 | 0 |
| The same in a ring of three | 216 of 480 | 0 |
| 8 of 4 MiB | 309 of 480 | 197 |
| 100 of 256 KiB | 2,637 of 6,000 | 1,942 |

So the attempt fails from about a tenth of the limit for each request. The likely reason is that a program then defers more in each round than its peer can receive, because `receive` returns the next request while the backlog remains.
Only holding requests back would stop that, which the last section does.

**A regression, found by the tester of that fix, a model.** The extension bounded each target and not their sum. Beside a third peer's stream on a higher channel, four paused daemons filled the whole send limit,
and about 290 of a healthy daemon's 400 calls were rejected. It now also ends when all sessions hold three quarters of the limit. `test_several_peers_that_read_nothing_leave_part_of_the_send_limit_free` failed before.
The cost is one `get_metrics` for each check of an extension.

**What also remains.** With `receive_batch`, each program can already hold more requests than its send limit has room to answer. It receives nothing until it has answered them all, so the library
can only exceed the limit, confirm messages that the program has not seen, or fail a reply. The sizes of the replies are unknown when the batch is formed. It fails the reply, visibly:
`test_servers_with_batches_answer_every_request` is the expected failure.

**Forwarded calls.** The tester of the core, a model, had two such servers forward each of 200 requests to each other, as a `call_or_defer` of 16 MiB. Before these fixes, 27 to 55% ended with `unavailable`, in 3 of 3 runs.
With all of them, none of the 400 did, in 3 of 3 runs. A control on the earlier build failed again, with 56 and 110 of 200. Which of the changes ended it was not determined, and no test has this workload.

**Meshes of four or more.** The tester of the bound on all overdrafts, a model, ran four servers in a mesh with replies of 16 MiB. In 6 of 10 runs, 5 to 40 of 800 calls got `unavailable`. Before that bound it was
0 of 10 with four servers, and 2 of 3 with five. By reading, three healthy targets reach the bound. It stays, because without it four paused daemons had about 290 of a healthy one's 400 calls rejected.
With one reply of 1/32 of the limit for each request, the test's stepped servers failed in 0 of 10 runs with four, 0 of 6 with five and 1 of 6 with six, so that is no strict expected failure.
With two such replies, which rings of two and three pass, a mesh of four failed in 18 of 18 runs, and a mesh of three in 2 of 2.

## Holding requests back

A deferred reply pauses its request's channel, and a C++ handler then gets no further request. Python's queue had already taken them all, so the pause stopped nothing, and each request started with a full backlog.

**Fix.** After each 1/16 of the send limit in replies to a daemon that has deferred messages, `receive` holds that daemon's messages on the request's channel. Other channels and peers continue.
The hold ends when the deferred messages are accepted, or when their backlog has not shrunk for 0.5 s.

Separate processes with limits of 32 MiB and replies of 1 MiB, two runs each on four busy cores:

| Programs | Replies to each request | Failed replies before | After |
| --- | --- | ---: | ---: |
| Two | 4 (1/8 of the limit) | 283 and 316 of 768 | 0 |
| Two | 12 | 361 and 599 of 768 | 0 |
| Two | 16 (1/2) | Not run | 0 |
| Two | 20 | Not run | 103 and 282 of 760 |
| A ring of three | 12 | 662 and 670 of 1,152 | 0 |
| A mesh of four | 2 | 382 and 842 of 1,536 | 0 |
| A mesh of four | 6 (3/16) | 855 and 985 of 1,512 | 0 |
| A mesh of four | 10 | Not run | 4 and 114 of 1,440 |
| A mesh of six | 2 | Not run | 0 |

**What failed.** Holding the requests of clients too changed when stuck clients are evicted: `test_evictions_during_batches_leave_the_returned_messages_bounded` saw one eviction instead of three.
Clients are not held. In a cycle, the client's own program holds the daemon's requests.

**Cost.** `receive` can return nothing while such events are queued. For a daemon that reads nothing, that lasts for 0.5 s, once. Each reply takes the queue's mutex.

**Tests.** `test_servers_in_a_ring_answer_each_request_with_a_third_of_their_send_limit` and `test_servers_in_a_mesh_of_four_send_several_replies_to_each_request` fail without the fix.

**What remains, and why.** A hold acts between two calls of `receive`. Within one request or one batch, neither program receives, so neither confirms a reply, and all replies stay in their senders' memory.
Beyond the send limit, the library could only exceed that limit, confirm messages that no program has seen, or fail a reply. It fails the reply from two thirds of the limit on, or three quarters for all peers together,
because the rest must remain for healthy peers beside paused ones. Messages that a program forwards to a third one start no hold, because a stuck target would then delay the source's other requests.
`test_servers_send_more_replies_to_one_request_than_their_send_limit_holds` and `test_servers_with_batches_answer_every_request` are the expected failures.
