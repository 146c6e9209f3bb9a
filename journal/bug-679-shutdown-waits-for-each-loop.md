# Bug 679: with application loops, `shutdown` waited for each shard in turn

Found by a tester of 0.5.0. With twelve shards that each had a backlog for a paused peer, it took 12.3 s.

**Cause.** Each shard waited for its closing connections before the next one closed any, if one thread ran several of them.

**Fix.** Each shard passes its closing connections to a shared list, and the last shard to finish waits for all. Letting only the caller of `shutdown` wait was
rejected: after a shutdown in a handler, nobody would wait before `process_events` reports the end.

**Test.** `ShutdownTest.ApplicationLoopsWaitForTheirClosingConnectionsTogether`: 9.5 s before the fix, against a bound of 7 s.
