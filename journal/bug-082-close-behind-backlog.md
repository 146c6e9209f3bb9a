# A close behind a backlog never reached the peer

**Found by** the tester of sessions, a model.

**Symptom.** 58 of 60 sessions had no `on_reset` at the server after 30 s.

**Cause.** Closing the socket discarded the unsent bytes, with the `CLOSE`. Later input made the kernel discard the rest.

**Fix.** `ClosingConnections` sends the rest and a FIN, and discards input until the peer closes. `shutdown` waits for that while bytes move. The script now has 0 of 20.

**Failed attempt.** The first version gave up after `handshake_timeout` without progress. Another tester of sessions, a model, lost the `CLOSE` with a pause of 8 s. The limit is now 40 s.

**Tests.** `CloseBehindBacklogTest` and `CompletionTest.CloseBehindABacklogOutlastsAStallOfMoreThanHandshakeTimeout`.

**Intermittent failures of the tests.** The two tests of `close` each failed in 24 of 50 runs, with 100 copies on two cores. `strace` of a failure showed that the test's `TcpRelay` had received
every byte and the FIN. It then closed its socket to the server with unread input, so the kernel sent a reset and discarded the unsent bytes: the same bug, in the relay.
With `TcpRelay::hold_closes` and the same assertions, each of the three tests passed 320 of 320 runs, 200 of them under that load.

**Cost.** `shutdown` takes a round trip longer, 100 ms beside a paused peer, 400 ms behind a partition, and 1 s beside one that takes no bytes. With 1 s for a partition too, a member's exit took 2.7 s; it now takes 1.6 s, against 0.8 s in 0.3.0.

**What remains.** That last peer misses the `CLOSE` of a `shutdown`. No bounded wait covers every pause.

The wait at shutdown also applied to a path that had failed long before, and made two `seqlink` commands behind a cut take 2.6 s instead of 2.3 s. A connection with two
retransmission timeouts in a row is no longer waited for. Only that measurement shows it.
