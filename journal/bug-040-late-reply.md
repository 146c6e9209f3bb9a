# A reply after the timeout was a success

**Found by** the tester of sessions, a model.

**Symptom.** A caller that was paused across its deadline of 500 ms accepted replies that were sent after 1,500 ms: 12 of 15 calls.

**Cause.** Only a task expired calls, and a loop dispatches its links before its tasks.

**Fix.** The dispatch of a reply or rejection compares the deadline with the clock. The tester's script now has 0 of 5.

**Test.** `CompletionTest.ReplyThatIsDispatchedBeforeTheTimerRunsIsStillTooLate`.

**Cost.** One clock read for each reply. A reply that arrived in time behind a blocked handler is also dropped, because its age is what the caller bounds.
