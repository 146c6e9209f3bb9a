# Bug 708: `seqlink monitor add` could stop a process's map permanently

Found by a tester of 0.5.0, with a client at a remote follower, and in a rolling restart after an addition.

**Cause.** A process drops the map messages of a monitor whose member list is older than the one it knows. After an addition, that is briefly true of healthy monitors.
A monitor sends each epoch once in a session, and its later updates build on it, so the process ignored those too. The heartbeats kept it at that monitor.

**Fix.** If the process has dropped an update, it closes that session once the conflict has ended. A new session starts from the subscriber's own epoch. That works with monitors of 0.5.0.

| Option | Why not |
| --- | --- |
| Keep the update, and apply it after the conflict | The conflict may have been real, and the update of another history |
| Close the session at once | It carries the directory that ends the conflict, so the next session would meet the same one |
| The monitor sends again if the subscriber's epoch stays behind | It cannot tell a drop from a slow link, and must wait for seconds |

**Cost.** One more handshake for each process that meets the race.

**Test.** `MapUpdatesTest.UpdateThatIsDroppedDuringAConflictIsFetchedAgain`.
