# Bug 700: a tenant's waiting messages escape its limits

Found by a tester of 0.5.0, a model. With `max_request_bytes` of 16 MiB, 200 sessions held 140 to 592 MiB of plain messages. And 60 tenants with `max_requests` 0 filled the inbox with one message each.

**Cause.** The limits were checked at a message's arrival, when it already had its memory. Credit was withheld only from a session that had a waiting message itself.

**Fix.** The receiver could not withhold credit, because a call must arrive to be rejected, and `CREDIT_REQUEST` does not say what the message is. A client now announces a plain message with `PLAIN_CREDIT_REQUEST`.
It counts in the tenant's `credit_quota` from its credit until its admission. Credit that no message has asked for is granted, and kept, only while the tenant has borrowed less than `max_request_bytes`.
The script holds 28 to 32 MiB, and suspended tenants hold nothing.

| Rejected by reasoning | Why |
| --- | --- |
| The budget bounds the tenant's bytes, without a new frame | Large calls would time out behind waiting plain messages, instead of being rejected. `max_requests` gives no bound in bytes |
| One count from the credit to the confirmation | A counted message can wait for memory that an uncounted one holds, which waits for that count. No transfer would overlap a request either |
| No spare credit while the tenant is at a limit | With `max_requests` alone, a stream on a long path would fall to its standing credit in each round trip |

**Cost.** A tenant with `max_request_bytes` sends about that much in a round trip, as it already had to with calls. Before, each session could have up to 16 MiB of credit.

This fix also caused bugs [829](bug-829-slow-upload-stops-its-tenant.md) and [831](bug-831-idle-credit-throttles-a-tenant.md). With their fixes, the script holds 32 to 40 MiB.

**What remains.** Each session still has its standing credit. A client of release 0.5.0 announces nothing, so each of its sessions can hold one more message.

**Tests.** In `TenantIsolationTest`: `MaxRequestBytesBoundsManySessions` held 2,056 KiB and now 514, and `SuspendedTenantsLeaveMemoryForAnother` got no reply.
`LargeCallOfASuspendedTenantIsRejected` and `PausedClientKeepsNoCreditFromItsTenant` check what the fix must not break.
