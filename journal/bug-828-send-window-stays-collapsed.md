# Bug 828: after a fence or an outage, all of a client's writes kept timing out

**Found by** the tester of the recorded history, a model. Release 0.5.0 has it too.

**Symptom.** An open-loop client with 45 ms of delay was blocklisted for longer than its timeout. Afterwards none of its writes succeeded, although the quorum was idle.

**Cause.** A refusal for overload cut the client's window to one request, and only a success raised it. So its queue aged to the timeout, and each request expired in flight.
The client sheds such requests only while the leader responds, and neither `fenced` nor a late response counted as that.

**Fix.** Each final answer raises the window, because the leader has completed that request. A late response of the leader counts as a response.

**Tests.** `RequestRouterTest.FinalRefusalsOpenTheWindowAgain` and `WritesSucceedAgainAfterAllHaveExpiredInFlight`. In the tester's script, with a fence and with an outage, both clients were back at 100% within 4 s.
