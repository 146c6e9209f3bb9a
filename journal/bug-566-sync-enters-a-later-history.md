# Bug 566: a sync moved a follower into a later history without a recovery

**Found by** `crossed_history` of the monitor simulator, in 2 of 100,000 `core` seeds: 5012376 and 5052626. No write was lost, and no store diverged.

**Cause.** A lagging follower requested a store, on a delayed append. Its leader had meanwhile become the only member and added another, which starts a history.
A manifest lists no forks, so the follower installed that store, and continued as a follower.

**Fix.** It starts a recovery after the install, as it would after a crash at that point. The check accepts a new history from a sync only together with that recovery.
Refusing the store would be stricter, but needs the forks in the manifest, which release 0.4.0 does not send.

**Test.** `TrimTest.FollowerThatInstallsAStoreOfALaterHistoryRecovers`.
