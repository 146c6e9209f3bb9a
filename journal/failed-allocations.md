# Failed allocations

## The problem

`std::bad_alloc` ended the host process on the connector, handshake, resolver and I/O threads, and in much of the event loop. The
sending functions and resets were safe, by three helpers (`try_allocating`, `report_allocation_failure`, `retry_allocation`) at about
35 call sites, and by code ordered so that "the allocations come first". Each new `push_back` was a new defect. The monitor client
and the cluster member, which build protobuf messages throughout, had nothing.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Catch around each event, task and handshake step, and reset the link | The exception leaves a `Peer`, a budget or a queue half updated. A complete reset notice needs intact state, so every function would need the strong guarantee |
| `set_new_handler`, or a global `operator new` | Covers shared libraries too, in about 30 lines, but takes a process-wide hook from the host |
| `--wrap=_Znwm` in the host's link | Changes the host's objects, needs a thread-local scope around every public function and handler, and misses shared libraries |
| A private arena as the reserve | Strings and vectors reach the host, whose `operator delete` cannot free them |
| Preallocated heap blocks as the reserve | A block larger than its request breaks the sized `delete` of tcmalloc and jemalloc |
| Rename symbols in our own archives | Chosen |

## The design

`cmake/redirect_allocations.sh` runs `objcopy` on each archive. `operator new` becomes a wrapper that calls the host's `operator new` and
repeats it after a failure. Inline functions and template instances get private names, because the linker would otherwise keep one
`std::string::_M_mutate` for both sides. The allocating functions of libstdc++'s paths, fmt and protobuf have wrappers too.

Waiting alone deadlocks a host whose only thread holds the memory and calls the library. So a failure first frees one of 64 parts of
96 KiB. The parts are never written. 56 are mappings, which serve any malloc arena, and 8 are heap blocks, which also serve a process whose
limit was lowered below its size. A part is restored from the heap if no mapping is available, because freed heap memory often stays in
the process. New sends and incoming payloads are refused while a part is missing, so that a backlog cannot use up the reserve.
Replies and forwards are not refused: they finish work that holds memory.

A host can also make its `operator new` fail until a call returns, by a quota or in a test. The first version then waited forever, with the
link's mutex. A check at the start of the call misses a failure after the first allocation, and an exception needs the handling at each call
site again. So inside a `FallbackScope`, after the reserve is empty, each block is a mapping, and the library's `operator delete` is
redirected too. The call completes, and the next ones are refused. This is the private arena of the table, limited to the functions that
pass no allocation to the host. Only the message of `open_session`'s error would, and it is replaced.

What it costs:

- A thread that waits may hold a peer's mutex, so the process then behaves like a paused one. That needs an empty reserve.
- The libraries cannot use link-time optimization, and the protobuf wrappers are for version 3.21. CMake warns about another.
- 20,000 calls of 4 KiB with replies, both messengers in one process, under callgrind: about 0.22 million of 710 million instructions
  are in the mechanism. That is 10 for each round trip, all of them checks of the reserve and of payload allocations.

## What the tests found

Failing the first allocation of each distinct call stack covers a scenario in one run: about 1,000 stacks for the messenger in 1.3 s, and
2,900 for the cluster in 4.5 s. Each of these was a wrong assumption in the first version:

| Found by | Defect | Fix |
| --- | --- | --- |
| Call stacks | A payload in the dialer's first flight threw on the connector, outside the receive path's `catch` | The session returns an error |
| Call stacks | The monitor client lost a monitor when `open_session` was refused | It is not refused |
| Call stacks | Copying the application's `on_map_change` runs the application's allocation | It is moved |
| Call stacks, clang | The failed attempt overwrote `errno` while the message for it was built | The wrapper restores it |
| Call stacks, `-O1` | `RepeatedField::Add` was not inlined, so it ran in the shared library | Private instances of the class |
| Each index | `path::operator/=` of libstdc++ 12 frees a component twice after a failure | Replaced |
| OpenSSL's indexes | After an ignored failure in `SSL_CTX_set_alpn_protos`, a messenger could never connect | The creation of a context is repeated if `errno` is `ENOMEM` |
| `malloc` in a new process | A failure in the first handshake left an algorithm "unsupported" permanently, at 3 of 367 indexes | Those fetches moved into the creation of the context. Then at 0 of 1,554 |
| `malloc` in a new process | glibc aborts if it cannot register the destructor of a `thread_local` | A pthread key, and `test_imported_functions.py` |
| Reading | A send waited forever for a queue of twice the size, which the reserve cannot supply | The send is refused |
| All tests in one process | A thread whose arena does not fit below `RLIMIT_AS` gets `ENOMEM` in `errno` from each successful `malloc`, so a call into OpenSSL was repeated forever | 3 attempts if it succeeds, and 64 otherwise |
| Python under `RLIMIT_DATA` | The first exception of a thread allocates libstdc++'s thread-local storage, and glibc aborts | Allocated when the thread starts |

The runs with a replaced `malloc` used a scratch program, because the sanitizers own `malloc`.

CI runs 30 indexes of each kind. `SEQLINK_ALLOCATION_RUN_COUNT=1000` ran each of the messenger's 977 indexes, once as a single failure and
once as an interval of 30 ms, and 1,000 of OpenSSL's 20,940.

## What remains

- OpenSSL 3.0.19 dereferences a null `BIO` in `OSSL_ENCODER_to_bio`, which `issue_credentials` reaches. Its process-wide initializers run once, whatever
  their result: in a new process, a single failure at about 1% of the sampled indexes of the first `Messenger::create` (5 of 357 and 2 of 366)
  made every later one fail. In a third sample, one left a messenger that did not connect.
  Only `CRYPTO_set_mem_functions` could prevent both, and that belongs to the host. The library allocates and frees 2 MiB before
  these calls, so a real shortage reaches them only if another thread takes that memory meanwhile.
- A block above the reserve's size, such as a request of the monitor client or a reset notice with 100,000 messages, waits until the host
  frees memory. Each is bounded by a queue limit or the maximum message size.
- In a `dlopen`ed library, an application thread other than the loading one gets its thread-local storage at its first use. The Python module checks that first ([bug 79](bug-079-rocksdb-assertions.md)).
- `seqlink-monitor`'s own code and RocksDB are not redirected. A failed allocation there ends the monitor, which is a crash that the
  cluster tolerates.

## The compaction of queued payloads could throw

`test_imported_functions` failed after 5eebc66: `SendChannel::compact_range` constructed a `PayloadBuffer` without handling `std::bad_alloc`.
It now calls `try_allocate_payload_buffer`, and leaves that range uncompacted if memory is short. The test is unchanged.
