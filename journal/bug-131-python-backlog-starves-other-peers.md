# One peer's backlog starved the others at a Python server

**Found by** the tester of the clients and connectors, a model.

**Symptom.** Behind 20,000 small messages of another client, at 1 ms each, an empty call took 21.7 s. The same handler in C++ answered in 0.01 s. `channel_weights` had no effect on that order.

**Cause.** The module's handlers return at once, so the fair dispatch of the library never had a backlog to order, and the module's own queue was FIFO.

**Fix.** `FairQueue`: peers take turns of 8 events or one batch, and a peer's channels share them by weight, counted in messages. A reset still follows its session's events and precedes the next session's.

**First attempt.** A turn also ended after 8 events inside a batch. `test_evictions_during_batches_leave_the_returned_messages_bounded` then hung: it expects a client's backlog in one batch.
That was also a real loss, because a batch holds one client's deliveries, so no batch would have had over 8 beside a second busy client.

**Rejected.** Pausing a channel while some of its events are queued would count as a delivery stall, and would hold the pause that the program's deferrals use.

**Tests.** Two cases of `test_python_fairness.py` failed before. The third checks the order around a reset, which FIFO had kept too. The tester's call now takes 0.02 s.

**Cost.** Events of different peers or channels no longer come in their order of arrival, which was never promised. One more allocation for each event, not measured.

## What the tester of this fix found

- **A regression.** Failed calls preceded all messages of their peer, so a retry loop received 1 of 16 replies in 10 s. A failure now queues on its request's channel:
  `test_failed_calls_do_not_starve_the_messages_of_their_peer`.
- A notice with one small message moved its peer's whole backlog to the front, and a healthy call took 10.5 s. That priority bounds the returned bytes, so it now applies only once the queued
  notices exceed 1/64 of the send limit: `test_small_reset_notice_gives_its_backlog_no_priority`.
- Above that, the others still waited for that backlog. The priority now also needs the notices and the send queues to fill three quarters of the limit, as stuck peers must before they block others.
  Until then a batch has one event, so that one batch cannot create another large notice. `test_large_reset_notice_gives_its_backlog_no_priority_while_memory_is_free` failed before.
  The cost is small batches while such a notice is queued.
