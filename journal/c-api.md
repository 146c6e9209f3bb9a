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
| The loss of a lock | One callback from a timer at the lease's expiry. It always runs, so it can free its `user_data` | A thread in `wait_until_lost` for each lock |
| A messenger without monitors | A struct in the options | A `seqlink.toml` without `[[monitors]]`. Every other program would then accept that file, and fail later |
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

### Returning the requests to the store's thread

The loop still built and sent each request, so two cores shared the router's maps, the protobuf messages and the session's queue. Now the requests that callbacks start
go back to the store's thread in one task. Each row is the median of 7 to 11 alternating runs on a busy machine. Rates of different rows are not comparable, and ratios vary by about 0.1.

| `get` | Variant | Rate against C++ | CPU µs, C and C++ |
| --- | --- | --- | --- |
| 64 B, 256 in flight | Before | 0.73 | 10.5, 5.0 |
| | Only batches of 16 or more results | 0.83, 1.02 and 0.80 in three series | 6.6, 5.0 |
| | Every batch (kept, because it needs no threshold) | 0.85 and 0.89 | 7.6, 5.8 |
| | Also wake the loop for each result | 0.80 | 10.9, 6.1 |
| | Also wake it for a round's first and 64th result | 0.83 | 8.1, 5.8 |
| 1 MiB, 4 in flight | Only batches of 16 or more, so as before | 0.77 to 0.88 | 800, 593 |
| | Every batch | 0.89 and 0.71 | 700, 593 |
| | Also wake the loop for each result | 0.96 | 668, 593 |
| | Also wake it for a round's first and 64th result | 0.74 | 821, 624 |
| 64 B, 8 in flight | Every batch | 0.85 and 0.66 | 22, 14 |

**Pipelined gets still miss the target of a tenth.** Calls, puts and lone gets meet it. Two costs remain, and a C++ program that handles results on its own loop has both:

- Each batch needs two wake-ups, while the C++ benchmark's callback runs on the thread that has read the response.
- Two values of 1 MiB can be alive at once, and glibc trims the heap when both are freed: 7,000 to 47,000 page faults in a run, against 3,000. With `MALLOC_TRIM_THRESHOLD_` and
  `MALLOC_TOP_PAD_` raised, the ratio went from 0.84 to 0.89. The library does not change its host's allocator.

Only running the monitors' messenger on the caller's loop removes the handoff. "Threads" says why that was not built.

The final run, of three pairs beside another benchmark, gave gets 0.86 (lone), 0.75 (256 in flight) and 0.87 (1 MiB) of the rate of C++. Three of the seven rows of calls and puts were at 0.87 to 0.89, each with a range that includes 0.9.
