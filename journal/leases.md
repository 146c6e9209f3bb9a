# Leases and locks

**Problem.** An election built on compare-and-set let a former leader commit a write after 5 of 10 pauses. Each renewal was also a write.

| Option | Verdict |
| --- | --- |
| Log every renewal | Not built. 30,000 clients with a TTL of 10 s would commit 9,000 entries a second |
| Renew in the leader's memory, and answer after a read index | Kept. A new leader restarts every timer, so failovers delay an expiry |
| The version of the grant as the lease's ID | Not built. A forced recovery can give two grants one version, and a client could not revoke a grant whose outcome is unknown |
| A random ID from the client, with grants and revocations as operations of a transaction | Kept. A free lock takes one read and one write, and retries and watches need no new case |
| A separate command for an expiry | Not built. The leader submits an ordinary revocation |
| A lock as the lowest version under a prefix | Not built. Observers would have to list the waiters to find the holder |
| A lock as one key that all waiters race for | Not built. Each release would cost one write for each waiter, and a returning holder would win |
| One key for exclusion, and a queue of keys only for fairness | Kept |

The timers count at most 100 ms between two ticks. Otherwise a paused only monitor would expire the leases whose renewals wait in its sockets.

**What went wrong.** The access check took the empty key of a grant for a prefix, so only administrators could get a lease. The simulator's
clients were all administrators; a test with real tenants found it.

Two changes of the simulator's workload shifted its random schedules, and each time a test failed for another reason. One damage run reached a
monitor that stops by design after a forced recovery. The scenario with pauses below half a second had one election. That also happens
without streams or local reads, for 1 of 24 other seeds (16), and its cause has not been examined.
