# Bug 567: a watch returned changes that never committed

**Found by** `wrong_changes` of the monitor simulator, at `node` seed 8002553. It is a bug of the followers' reads, which no release has.

**Cause.** A deposed leader had the uncommitted entries 205 to 219, and then synced a store at index 262. Its log restarts there at once in memory, but on disk only with
the next write. A watch from version 204 in between found everything through 262 committed and durable, and read the old entries from the disk: 12 changes that never happened.

**Fix.** A follower cancels a watch that starts at or below the base of its log in memory. One write later, the base on disk would have cancelled it too.

**Test.** `FollowerWatchTest.ReturnsNoChangeOfTheLogThatASyncHasReplaced`, which returns the uncommitted change without the fix. The first test ran that seed.
Later changes of the simulator's schedule made it pass without the fix, so this scripted one has replaced it.
