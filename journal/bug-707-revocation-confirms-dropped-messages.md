# Bug 707: revoking a renewed daemon's previous certificate lost its messages silently

Found by a tester of 0.5.0, who followed the runbook for a revocation. A worker that asked `is_fenced` dropped and confirmed 675 to 5,442 messages. The session
then resumed with the renewed certificate, and the sender's `flush` succeeded.

**Cause.** A renewal keeps the open connections, so the revocation met a legitimate session. `is_fenced` was true until that had reconnected, and the session continued.

**Fix.** A true result of `is_fenced` implies that the session has ended. For a revoked key, the call closes it, under the link's mutex, so either the session has resumed and
the result is false, or nothing more is confirmed. The same gap existed for a client between the start of a shutdown and the reset of its session (see
[bug 629](bug-629-shutdown-in-handler-skips-fence.md)), and for an instant in `fence_client`, which set its flag before it took the mutex.

| Option | Why not |
| --- | --- |
| Reset each session that has a dispatched, unconfirmed message at the revocation | That resets busy sessions of programs that never ask `is_fenced`, and drop nothing |
| Reconnect every session after a renewal, so that the revocation meets none | It only narrows the window, and a renewal of a whole cluster would repeat every certificate handshake of its cold start |

**Cost.** The runbook can reset a session, with a notice. While a key is revoked, `is_fenced` takes the link's mutex.

**Test.** `FencingTest.MessageThatAWorkerDropsAfterARevocationIsNeverConfirmed`. `RevocationStopsQueuedMessagesUntilThePeerHasANewKey` waited for the revocation by polling `is_fenced`, and now waits for the empty inbox.
