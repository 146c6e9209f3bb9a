# Bug 759: a hung write of `peer-incarnations` keeps a superseded process serving

Found by a tester, a model, as a regression from the fix of bug 251. A server's disk hung, a peer restarted, and a replacement started. The old process confirmed 10 of 10 further messages.

**Cause.** The write held `identity_mutex_`, which a superseded process takes before it stops.

**Fix.** The writer has its own copy of the `IncarnationFile`, which shares the directory's lock and the write deadline. It takes no mutex of the runtime.

The tester also saw that a relative `data_directory` followed a later `chdir`, so that a restart forgot the peers. Both files now have absolute paths.

**Tests.** `BlockedDiskTest.ProcessIsSupersededWhileItStoresAPeersIncarnation` and `IdentityTest.RelativeDataDirectoryStaysAfterAChangeOfTheWorkingDirectory`.
