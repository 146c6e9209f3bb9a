# Bugs in the monitor

| Bug | Found by | Fix |
| --- | --- | --- |
| After a partition healed, a lagging voter always synced from the leader, because it had heard no follower yet | `SyncTest.CopiesFromFollowerAndEndsEqualToQuorum/LaggingVoter` | Wait one announcement interval for a follower |
| A second CMake configure failed: RocksDB's package and `pkg_check_modules(zstd)` share cache variables | The build | Find RocksDB with pkg-config |
