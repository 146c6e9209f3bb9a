# Bug 803: the log of an election does not name a silent leader

**Found by** `LogTest.GivesTheCauseOfAnElectionAndASync`, which failed once under ThreadSanitizer on a loaded machine. The follower logged "no leader was heard".

**Cause.** A replica forgets a silent leader first, and starts its election later. The log line used only the status just before the election. A killed leader that takes long to exit is silent before its connection closes.

**Fix.** The node keeps the last leader that it followed.

**Test.** `LogTest.NamesASilentLeaderAsTheCauseOfAnElection` pauses the leader, and fails without the fix.
