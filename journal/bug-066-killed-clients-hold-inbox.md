# Bug 66: killed clients that held the inbox were never evicted

Found by the tester of overload, a model: 12 dead sessions held an inbox of 256 MiB, and healthy writes hung for 300 s.

**Cause.** Eviction looked only at the send limit, but a deferred reply also holds its request.

**Fix.** A stuck client with deferred messages is also evicted if it holds more than its standing bytes of an inbox for which another sender waits.

**Test.** `BacklogTest.KilledClientsThatHoldTheInboxAreEvicted`. The script's longest wait is 0.34 s, on CPUs that were 95% busy.

**Cost.** None measured.
