# Bugs in the monitor

| Bug | Found by | Fix |
| --- | --- | --- |
| After a partition healed, a lagging voter always synced from the leader, because it had heard no follower yet | `SyncTest.CopiesFromFollowerAndEndsEqualToQuorum/LaggingVoter` | Wait one announcement interval for a follower |
| A second CMake configure failed: RocksDB's package and `pkg_check_modules(zstd)` share cache variables | The build | Find RocksDB with pkg-config |
| On a full disk the monitor ended by SIGABRT instead of status 1. Debian's RocksDB asserts when its `LOG` file is written after a failed write. The existing tests limited files to 1 MiB, which that file never reached | A full ext4 disk on the test fleet; reproduced by `RocksDiskTest.EveryOperationOnFullDiskReturnsAnErrorAndKeepsSyncedWrites` | RocksDB's messages go to the monitor's log |
| A second SIGABRT, at a start on a full disk. The first guess, RocksDB's MANIFEST writer, was wrong: the last log line was cut short, because standard error was on the same disk and `fmt::print` throws on a failed write | The same fleet test, repeated; `MonitorDiskTest.FailureExitsWithStatus1WhenStandardErrorIsFullToo` | Print the error with `std::cerr` |
| `MonitorDiskTest.FlippedBitInStoreIsNeverServed` waited for a leader, which could find the damage and exit first | A run under ThreadSanitizer | The test reads until the monitor exits, with the same assertions |
