# Bug 440: a daemon dispatched the queued messages of a revoked certificate

A client's writes that waited in a daemon's inbox were still applied after its certificate was revoked.

**Cause.** A revocation only closed the connection. The session, and so its inbox, stayed, because the peer may return with a renewed certificate.

**Fix.** The session also drops its undispatched messages, and reports them as not received in its next `RESUME`. See [fencing](fencing.md).

**Test.** `FencingTest.RevocationStopsQueuedMessagesUntilThePeerHasANewKey`, and the session simulator's seeds from 1,000,000,000.
