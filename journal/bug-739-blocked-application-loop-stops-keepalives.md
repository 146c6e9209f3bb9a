# Bug 739: a blocked handler in an application loop stops acks and keepalives

**Open. Found by** a model's comparison of the promises: `messenger.h` says that connections and acks continue while a handler blocks.

**Symptom.** With `application_loops`, the peers of a blocked loop replace their connections, and report a paused process. A first test expected that a handshake stops too, and was wrong: a connection opened during the block.

**Cause.** Only the attached thread reads and writes its shard's sockets.

**No fix was tried.** A standby thread would have to take the shard from a thread that the application owns.

**Test.** `ApplicationLoopKnownIssueTest.ConnectionSurvivesABlockedHandler` is an expected failure.
