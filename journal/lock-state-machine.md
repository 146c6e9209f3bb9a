# Acquiring a lock is one state machine

Testers of 0.5.0 found five faults in `acquire_lock` (bugs 624, 645, 646, 651 and 713). It was three nested loops of blocking calls, and each loop checked
something else: one the cancellation, one the waiter's key, and none the lease.

## The design

A `LockWaiter` is one position in the queue, with a lease of its own. Each step first checks that lease. A step that fails changes no state.

| Phase | Step | Next |
| --- | --- | --- |
| `unqueued` | Commit the grant and the waiter's key | `queued` |
| `queued` | Read the holder and the queue, and watch the predecessor or else the holder | `queued`, `next`, or `dropped` if its key is gone |
| `next` | Create the lock's key, if that is absent and the waiter's key is unchanged | `acquired`, or `queued` |
| `acquired` | Renew, unless the lease is valid | `held` |

An ended lease gives `dropped`, and the caller starts a new waiter. A fence ends the call. Every request is asynchronous, so the deadline and the cancellation
are checked every 100 ms. The deadline counts only once the call must wait for another process, because a timeout of 0 must still acquire a free lock.

If a commit's outcome is unknown and the waiter's key is gone, the waiter reads the lock's key and then renews. A lease that still has a key can only have the lock's.

## Options

| Option | Outcome |
| --- | --- |
| List the queue, and commit at once if it is empty, as 0.5.0 does | One commit for a free lock, but it passes a waiter that queues in between |
| A condition "no key has this prefix" (argued) | One commit and strict order, but a new kind of log entry, which needs a feature version and a scan in the apply path |
| Always queue first (chosen) | Two commits, and no change of the protocol. It also works beside clients of 0.5.0 |
| Read the holder and the queue again after every wake-up (the first version) | Two more reads in each handover. A waiter without a predecessor stays first, and its commit checks its key anyway |
| Return from a timeout without waiting for the revocation (argued) | A program that then exits without closing its client delays the queue for one TTL |

A caller with a timeout of 0 first reads the key, so polling a held lock writes nothing.

## Measurements

Python clients and three monitors of 0.5.0 shared four cores of a machine with a load average above 100, so the figures vary widely. Each cell has three
runs, which alternated between the clients' releases.

| | 0.5.0 | Now |
| --- | --- | --- |
| Acquire and release a free lock, median ms | 15.2, 13.3, 6.8 | 29.6, 17.0, 8.5 |
| Handovers a second among four threads | 65, 99, 123 | 88, 98, 113 |
| The same with the first version, in an earlier series | 173, 92, 75 | 61, 46, 66 |
| `seqlink lock KEY -- true`, median ms | 88, 83, 72 | 99, 81, 76 |

Each acquisition now leaves a tombstone under the queue's prefix. During 12,000 acquisitions of one lock, a list of that prefix took 0.4 to 3.8 ms, and 0.5 ms at the end.

With five monitors, 20 holders with a TTL of 1 s went through 14 faults of 3 s: pauses, kills and cuts of the leader or of two followers. 0.5.0 lost 55 locks,
all while followers were paused or cut, and this version none. Four contenders beside them made 716 acquisitions, each as the oldest waiter.
