# A failed `fstatfs` or `sync_file_range` aborted a monitor

**Found by** the tester of the monitors, a model, with `strace` fault injection.

**Symptom.** SIGABRT in RocksDB's `IsSyncFileRangeSupported`, for each of the two calls.

**Cause.** RocksDB tests each new file for incremental writeback, and asserts that the test's calls succeed. Debian builds it with assertions.

**Fix.** The program defines both functions, as it does RocksDB's CRC. A failed test reports an unknown file system or `ENOSYS`, and RocksDB continues. A failure of a real
`sync_file_range` is still an I/O error. A writable file class of our own was rejected: it would replace RocksDB's handling of a full disk.

**Test.** `DiskRecoveryTest.StoreOpensAlthoughTheTestsForIncrementalWritebackFail` uses a seccomp filter. Under `strace`, `init` exited with 134 for each call, and now with 0.

**Cost.** None.

**Open.** The failed allocations in OpenSSL and glibc, and the wait of a large one, were not attempted. `test_first_call_of_a_thread_fails_with_an_error`
is the expected failure for glibc's.
