# Bug 742: out of memory, a thread's first call into a loaded libseqlink.so aborts

It was a documented limit of release 0.5.0.

**Symptom.** A program loads the C library with `dlopen`, and has no memory left. A thread's first call ends the process with "cannot allocate memory for thread-local data".

**Cause.** glibc allocates a loaded library's thread-local storage at each thread's first use, and cannot report a failure.

**Fix.** The C functions use [the Python module's check](bug-079-rocksdb-assertions.md), which is now `ThreadLocalGuard`. It allocates the storage first, from the memory reserve if necessary. If that fails too, a function with a status returns
`SEQLINK_RESOURCE_EXHAUSTED`. The initial-exec model was rejected there already.

**What remains.** A function without a status continues if the reserve is gone too, because it may be about to free memory, and glibc can then still abort. A C++ host's own first exception has the same problem. Neither has a test.

**Test.** `test_first_call_of_a_thread_into_the_loaded_c_library_does_not_end_the_process` fails with release 0.5.0.

**Cost.** One `pthread_getspecific` in each such call, not measured.
