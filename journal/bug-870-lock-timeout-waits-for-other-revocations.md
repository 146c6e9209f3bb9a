# Bug 870: `acquire_lock` overran its timeout while other threads dropped locks

**Found by** a tester of the client library, a model. No release has it. With 128 threads on one client, a call with a timeout of 0.1 s took up to 10.1 s.

**Cause.** A caller that gives up waits until it has left the queue. It waited until the whole client had no pending revocation, and each new one extended its timeout for silence.

**Fix.** It waits only for its own. A first version waited for all earlier ones, which bounded the wait too, but tied it to unrelated leases.

**Test.** `LockFaultTest.CallerThatGivesUpWaitsForNoRevocationOfAnotherLease`.

**Cost.** None.
