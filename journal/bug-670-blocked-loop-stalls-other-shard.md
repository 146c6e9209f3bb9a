# Bug 670: a blocked application loop stalled a session of another loop

Found by a tester of 0.5.0. A handler of loop 0 sent one message to a peer of loop 1, and blocked. That peer's calls then took 2 s.

**Cause.** A link had one flag for "is in a transmit queue". While it was in the queue of the blocked loop, no other loop queued it, so only ticks wrote.
The reverse had the same cause: a link in the queue of its own blocked loop delayed the sends of the other loops.

**Fix.** The flag covers only the owner's queue. Another shard queues the link's `ForeignTransmitter`, which records that shard. Whichever flushes first writes everything.

**Cost.** 24 bytes for each link. A shard with a small round now also writes for a link that its owner has queued.

**Test.** `BlockedLoopTest`, for both directions.
