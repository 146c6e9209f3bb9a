# Bugs in the session core and the messenger

| Bug | Found by | Outcome |
| --- | --- | --- |
| A client stayed disconnected until `session_timeout` after its server restarted with a lower incarnation. It ignored the server's `RecordGone` as outdated, and the server never read the `Hello` that would have superseded it | Simulator, 191 of 200,000 seeds | Fixed: `RecordGone` always resets the client |
| Pool credit leaked. Releasing an ended session's message granted credit on a channel that the next session's sender never used, so its tick never returned it | Simulator, 1,030 of 200,000 seeds | Fixed: an `Ack` marks its channel as used |
| Every resumed TLS handshake failed for lack of a session ID context, so no session reconnected | The benchmark; 55 integration tests also timed out | Fixed |
| A saturated cycle of handlers that must send stops when its messages are large against the limits | Simulator, 1,336 of 200,000 seeds | Open. The simulator now forwards at most 1/16 of a limit of at least 32 KiB |
| The same standstill within that bound | Simulator, seeds 178281, 187806, 202010, 685651 and 983113 of 1,000,000 | Open. Seed 178281 ends with an unanswered `CreditRequest`, which points to the inbox budget. The others are not diagnosed |
