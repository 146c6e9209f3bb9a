# The map was listed before its new history started

**Found by** the tester of histories, a model.

**Symptom.** `seqlink daemon list` commands that waited for a forced recovery showed epoch 0 after the confirmed epoch 3.

**Cause.** A new history's first epoch commits one entry after the fork. Subscriptions and changes waited for it, but `LIST` and `READ_EPOCH` needed only a read index.

**Fix.** Until then, the leader answers `NOT_LEADER` to every request for the map, and the client retries.

**Test.** `HistoryScenarioTest.LeaderListsNoMapOfTheGivenUpHistory`.

**Cost.** Such a list waits for one more commit.
