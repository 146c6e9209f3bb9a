# Python's `open_session` skipped a session that was still queued

**Found by** the tester of clients, a model.

**Symptom.** A peer sent 3 messages and restarted. A program that had received none of them got the new incarnation's reply from `call`, and then the 3 old messages.

**Cause.** The module learned of a session that the peer had opened only when `receive` returned a delivery of it. Until then, `open_session` returned the messenger's newest session.

**Fix.** If no session is known, `open_session` returns that of the peer's first queued delivery or reset notice. This also covers several queued sessions. Call results do not count, because they can follow their session's notice.

**Test.** `test_open_session_does_not_skip_an_unreceived_session_of_the_peer` in `test_python_fairness.py` failed before. The tester's script passes.

**Cost.** Such a call raises `SessionResetError` until the notice is received, as the guide says.
