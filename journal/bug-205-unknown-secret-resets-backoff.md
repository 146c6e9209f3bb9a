# Bug 205: refused clients dialed without a backoff

**Symptom.** Clients that a monitor refused, and that shared a certificate, dialed 130 times a second.

**Cause.** A server keeps one resumption secret for each certificate name, so those clients replaced each other's. The answer "unknown secret" reset the dial backoff, so
that the certificate handshake would follow at once. The refusal after it was then always the first failure.

**Fix.** That one dial has no delay, and the count of failures stays. A second unknown secret in a row is a failure too. The reproducer now has 2.6 dials a second for each client.

**Test.** `SessionReconnectTest.UnknownSecretDoesNotResetTheBackoff` allows 30 dials in 10 s. It had 147 to 3,652.

**Other retry loops,** by reading:

| Loop | Bound |
| --- | --- |
| A connection that ends within 100 ms without progress, `REJECT`, `RECORD_GONE`, a protocol error | Each raises the backoff |
| A failed `accept` | 100 ms |
| A name lookup, and the rotation through its addresses | The resolver's retry interval |
| A new address, or a rebind | Resets the backoff once for each change |
| A session reset | Resets the backoff. The next dial needs the application's `open_session` |
