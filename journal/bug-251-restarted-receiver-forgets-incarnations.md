# Bug 251: a restarted receiver accepts an incarnation that it had seen replaced

It was a known issue of release 0.5.0.

**Trigger.** A `Messenger` uses static addresses. Two processes of one name run with different data directories. The receiver dispatches a message of the newer one, and restarts.
The older one then connects, and its message is dispatched. A `ClusterMember` is not affected, because it learns every incarnation from the map before it connects.

**Cause.** A receiver kept its peers' incarnations only in memory.

**Fix.** A server with `JoinPolicy::first_session` keeps each other server's highest incarnation in the file `peer-incarnations`, and loads it before it connects. When a session opens with a new incarnation, the link
suspends its dispatch until a background thread has replaced that file durably. The handshake, the sends and the other links do not wait. One write covers all sessions that opened during the previous one.

| Option | Result |
| --- | --- |
| Store it before the first dispatch, without a timeout | A hung or full disk would stop new sessions, which work without a disk |
| Store it in the background only | A crash just after the first dispatch still breaks the order |
| Write it on the dispatch thread, and sync it later | A frozen file system would block every session of that shard |
| Suspend the link's dispatch until the write has ended, for at most 0.5 s | Chosen. A failed write is logged, and a late one continues, also during a shutdown |

**What cannot be fixed.** A client, or a receiver that restarts with an empty or old disk, has the same inputs as one that never met the newer process. That one must accept the older process.
A disk that has failed the write, or that needs over 0.5 s for it and is interrupted by a crash, counts as an old one.

**Tests.** `IdentityTest.RestartedReceiverRefusesAnIncarnationBelowOneThatItHasServed` was the expected failure. Four more tests in `identity_test.cc` cover the order of the write and the dispatch, the batching,
a failed write and a damaged file. The test of bug 759 hangs the disk.

**Cost.** The first dispatch of each new incarnation waits for one atomic file replacement, or two if one is in progress. A reconnect, a client, a monitor and a `ClusterMember` do not.
In three alternating runs of 40 new Python senders, on three cores at a load average of 450, the median time from `open_session` to the first `receive` was 3.6, 6.2 and 4.3 ms with release 0.5.0,
and 22.3, 11.5 and 11.4 ms with the fix. The maximum rose from 19 to 49 ms. The file has one line for each name that the server has ever met.

**Other tests.** Two tests assumed that nothing follows a handshake. `TimeSliceTest.BusySessionsShareALoopByChannelWeight` now waits until both links can dispatch. `ForkTest.ChildHoldsNoDescriptorAndCannotAffectTheParent` waits for
the end of the writes, because a child inherits the descriptors of a write in progress. Those hold no lock. Registering them would make `fork` and each new socket wait for the disk.
The messenger's, the event loops' and the caller buffers' integration tests also passed once with each write delayed by 0.25 s.
