# A failed `fstatfs` or `sync_file_range` aborted a monitor

**Found by** the tester of the monitors, a model, with `strace` fault injection.

**Symptom.** SIGABRT in RocksDB's `IsSyncFileRangeSupported`, for each of the two calls.

**Cause.** RocksDB tests each new file for incremental writeback, and asserts that the test's calls succeed. Debian builds it with assertions.

**Fix.** The program defines both functions, as it does RocksDB's CRC. A failed test reports an unknown file system or `ENOSYS`, and RocksDB continues. A failure of a real
`sync_file_range` is still an I/O error. A writable file class of our own was rejected: it would replace RocksDB's handling of a full disk.

**Test.** `DiskRecoveryTest.StoreOpensAlthoughTheTestsForIncrementalWritebackFail` uses a seccomp filter. Under `strace`, `init` exited with 134 for each call, and now with 0.

**Cost.** None.

## glibc's thread-local storage

**Symptom.** Out of memory, the first call of a Python thread ended the process with "cannot allocate memory for thread-local data".

**Fix.** Each function of the module first allocates that storage, from the reserve if necessary, and raises `MemoryError` if it cannot. pybind11 can throw
before any of its hooks runs, and the first exception needs libstdc++'s storage, so the linker's `--wrap` replaces the entry point.

**Rejected.** The initial-exec model needs static storage for libstdc++ too, and the import then fails if another extension has used it first.

**Test.** `test_first_call_of_a_thread_does_not_end_the_process` was an expected failure.

**Cost.** One `pthread_getspecific` in each call, not measured.

## What cannot be fixed in the library

- A C++ host that loads the library with `dlopen` has glibc's problem in its own code too, at its first exception.
- OpenSSL's initializers run once whatever their result (`OpenSslKnownIssueTest`). Only `CRYPTO_set_mem_functions` can make those
  allocations succeed. It is process-wide, and fails after the first allocation of any user of OpenSSL: it returned 0 after `import asyncio`, `ssl` or `hashlib`.
- A reset notice must list every unconfirmed message, and has no caller to return an error to. If its list exceeds the reserve, waiting is the only outcome that loses nothing (`MemoryLimitKnownIssueTest`).

## A crash that was blamed on OpenSSL

The crash in `OSSL_ENCODER_to_bio` was the library's: `create_certificate` did not check two results of `BIO_new`, and passed a null pointer on. It now does
(`OpenSslAllocationTest.KeyIsCreatedAfterOneFailure`). A key's creation has 2,717 allocations in OpenSSL. None crashed when each failed in turn, either alone or with all that followed within 3 ms.

## A test that filled its own limit

`MemoryLimitTest.DeliveryContinuesAfterTheHostHasTakenTheReserveToo` once ran into its 90 s under load, and then passed 639 runs. It opened a session with a new peer
every millisecond, and the messenger keeps one record for each name: 2.5 MiB a second, of a limit of 64 MiB. With a delay of 24 s before its first round, it failed in the same
way. It now opens those sessions only while the host holds the memory, which is when it needs them. That this caused the first failure is an inference.
