# A clean stop of the leader cancels idle watches

Found by the tester of the deployment fixes, a model. A wiped follower synced, the leader got SIGTERM, and 20 of 20 watches without a change ended with `not_found` on that follower.

**Cause.** The fix of bug 174 sends `WatchProgress` at a change of role, and a clean stop has none.

**Fix.** The stop first sends it, unless the node has failed. It waits for the clients' confirmations while the node still serves, because the messenger's shutdown waits only for what is already written.

**Test.** `WatchTest.CleanStopOfTheLeaderAdvancesAWaitingWatch`, which failed before.

**Cost and limit.** A watching client that confirms nothing delays the stop by up to 500 ms. Progress that a follower forwards is sent, but not awaited.
