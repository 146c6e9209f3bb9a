# Bug 481: a slow server's reply to a stuck client fails instead of waiting for the eviction

`test_clients_that_do_not_read_raise_nothing_in_the_server` failed once on a loaded machine: `reply` raised `PeerStuckError`, which ends a server's loop.
A sleep of 0.1 s for each request reproduces it.

A worker whose reply does not fit waits, and that wait evicts the client. But `send_or_defer` passed on the refusal of its first attempt to send, which is `unavailable`
once the client counts as stuck. A fast server began to wait before that time, and a slow one after it.

A deferral that has to wait now always returns `would_block`. The test also runs with the slow server.
