# Bug 877: removing the leader during a follower's repair caused up to 176 elections

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has the same cycle, with 2 to 6 elections.

**Cause.** A leader that is to be removed resigned to any follower. One with a damaged store resigned back.

**Fix.** It resigns to a follower with an intact store. If there is none, an intact leader refuses its removal until a repair has ended.

**Test.** `LeaderRemovalTest.SuccessorHasAnIntactStore`.

**Cost.** None.
