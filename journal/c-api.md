# The C API

## Problem

The libraries were static C++ archives with templates, `std::function` and six dependencies in their link flags. A program in C or Rust could not use
them. A client with sessions, the map and keys also had 11 threads: three messengers with a loop, a standby and a connector each, and two watchers of
the configuration file.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How do events reach the caller? | Callbacks inside `seqlink_process_events`, on an `ApplicationLoop` | A queue of events, as Python has. It costs a thread handoff for each message, and needs its own rules for confirmations and withdrawals |
| What is a handle? | The address of the C++ object. A callback borrows it without an allocation | A table of IDs, which needs a lock for each call |
| How do structs grow? | Inputs start with `struct_size`, and unknown members must be zero. Outputs are allocated by the library, in arrays of pointers | One `seqlink_message` for both directions. An old program that copies a received one would pass on the newer library's `struct_size` |
| Where does a watch start? | At a version that the caller gives | "Now", which has no meaning while the first request is in flight |
| Leases, locks and map changes | A thread for each request, because C++ has only blocking forms | A second implementation of the lock's queue. One shared worker, on which a waiting lock would delay all others |
| How is it built? | The static libraries' objects, which were already position-independent, and a version script | A second build with hidden visibility, which doubles the compile time |
| How many shards? | The program's `shard_count` | The file's `dispatch_threads`. The peers of a shard without a loop would hang |

Release 0.4.0 has only `seqlink-messenger` and `seqlink-cluster` in pkg-config, so the name `seqlink` was free.

## Threads

An `ApplicationLoop` removes 2, and one messenger for the map and the store removes 4. A client's connector has no work once its dials have ended, so it now exits after 2 s, and the next dial starts it.
That leaves 3. Daemons keep theirs, because a failover must not depend on the creation of a thread. The connector also ends connections at a certificate's expiry, so it
runs for the last 10 minutes before one.

Running the monitors' messenger on the caller's loop would save two more, and the handoff below. It was not built: lease renewals would stop while the
loop is busy, and every round would poll two descriptors.

## The handoff of the store's results

Responses arrive on a thread of the library, and their callbacks run on the loop. In C++ they run where they arrive, so that is a hard comparison.
These are the client's CPU microseconds for one `get` of 64 bytes with 256 in flight, on a busy machine. C++ took 4.7 to 5.7.

| Step | CPU time |
| --- | --- |
| A task for the loop at the first result, and a `SendBatch` around the callbacks | 16.3 |
| The task is posted after the library's thread has finished its round | 11.7 |
| Closures of two pointers and a reused vector, which need no allocation. The client also had one session with the monitors by then | 9.1 |

The guess was that the rest is system calls. The profile shows `malloc` and cache misses instead: each request is allocated on one thread and freed on another.
