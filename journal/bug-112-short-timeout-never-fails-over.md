# A client with a `request_timeout` below 0.3 s never left a dead leader

**Found by** the tester of histories, a model.

**Symptom.** With a timeout of 0.25 s and two reads a second, 158 of 158 reads failed in 80 s after a failover.

**Cause.** A request after an idle period cleared the selector's deadlines, so the 300 ms of silence had to pass within one request.

**Fix.** The deadlines stay if the target has an unanswered probe or a failed connection.

**Test.** `RequestRouterTest.ClientWithAShortTimeoutLeavesASilentLeader`.

**Cost.** None.
