# Bugs in the session core and the messenger

| Bug | Found by | Outcome |
| --- | --- | --- |
| A client stayed disconnected until `session_timeout` after its server restarted with a lower incarnation. It ignored the server's `RecordGone` as outdated, and the server never read the `Hello` that would have superseded it | Simulator, 191 of 200,000 seeds | Fixed: `RecordGone` always resets the client |
| Pool credit leaked. Releasing an ended session's message granted credit on a channel that the next session's sender never used, so its tick never returned it | Simulator, 1,030 of 200,000 seeds | Fixed: an `Ack` marks its channel as used |
| Every resumed TLS handshake failed for lack of a session ID context, so no session reconnected | The benchmark; 55 integration tests also timed out | Fixed |
| A saturated cycle of handlers that must send stopped for good | Simulator, 1,336 of 200,000 seeds, and 5 of 1,000,000 with small messages; the audit | Fixed, with the faults of the first fixes: `handler-deadlock.md` |
| A first send that raced with the end of its dial started a second dial, which replaced the new connection | `ReconnectTest.KeepalivesHoldAnIdleConnectionOpen`, once under load | Fixed: a finished dial is cancelled. The simulator now has that race |
| A queue for a paused peer grew to 32 MiB before any backpressure | The `pause-overload` workload saw no `would_block` | Fixed: new work for a silent peer borrows 1/32 of the pool |
| The guarantees said that a confirmation means the handler returned. A handler can release its token earlier | The audit | The text is corrected |

## In the tests

| Fault | Outcome |
| --- | --- |
| Parallel `FaultOffsetTest` cases exhausted the ports of 127.0.0.1 with `TIME_WAIT` sockets | Each test process has its own loopback address |
| UBSan reported valid objects as invalid at the descriptor limit, because its vptr check opens a pipe. Creating the logger beforehand only moved the report to another type | That test is skipped under UBSan, and runs in the other builds |
| `MemoryTest.CutsInsideMessagesLeakNoBudget` timed out once at a load average of 600, and not in 36 more runs. By reading, a cancelled dial can use up one of its 100 queued cuts | It queues spare cuts, and still requires 100 |

## Fuzzing

Each of the nine libFuzzer targets ran for 7 minutes under ASan and UBSan, on a shared machine, with no crash. Inputs:
frames 13.2 million, control messages 4.8 million, records 4.4 million, workloads 1.1 million, session 924,000, history
796,000, disk 751,000, configuration 417,000, log segments 112,000.
