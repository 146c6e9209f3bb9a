# Bug 720: an acceptor could postpone a dial without a limit

Found by reading the code of 0.5.0 (J36). An acceptor with too many handshakes names a retry delay of up to 8 s, again and again. The session saw no failure, so the dial
neither finished nor failed within 10 s, and its status showed no error.

**Fix.** A postponed dial fails at once, with `unavailable`. The connector keeps the retry time, and the session's next dial to that address waits for it. So the dialers still arrive at the acceptor's rate.

Failing only after 10 s was rejected: an attempt can take 9.5 s, so a postponed one would have to be cut short, and a discarded handshake is what an overloaded acceptor can least afford.

**Cost.** A postponement counts in `failed_handshakes`, and the session's backoff, at most 1 s, applies if it exceeds the retry delay.

**Test.** `ConnectorTest.PostponedDialFailsAndTheNextOneFollowsTheRetryDelay` replaces `DialFollowsARetryDelayWithoutAFailure`, which asserted the bug. It keeps that test's check of the delay.
