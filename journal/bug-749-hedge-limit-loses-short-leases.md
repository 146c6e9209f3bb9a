# Bug 749: a client with many short leases lost them when it was cut from the leader

**Found by** the tester of the fix of bug 647. Four clients with 100 locks each, at a TTL of 1 s, lost 289 to 343 of them in a cut of 3 s. 0.5.0 lost all 400.

**Cause.** A late renewal was first repeated at the leader, although the leader already had it. Those repeats filled the client's limit of 64, so none went through a follower.

**Fix.** The monitor that has the first request comes last, and each monitor has its own limit, of 256. The same clients lost none, in one run.

**Test.** `LockFaultTest.ManyLeasesAreRenewedThroughFollowersWhileTheLeaderIsUnreachable`.
