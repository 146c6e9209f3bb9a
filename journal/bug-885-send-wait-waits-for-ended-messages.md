# Bug 885: `send_wait` waits for messages that have already ended

Found by the data path's benchmark. A regression from the fix of bug 693.

**Symptom.** Two application threads that send 4 KiB writes to 200 peers in a `SendBatch` completed 262,000 to 301,000 a second, against 344,000 to 389,000 with release 0.5.0.

**Diagnosis.** One build had three switches. Each cell is the range of nine trials on an idle machine.

| Build | Thousands of writes a second | Sends for each write |
| --- | --- | --- |
| Unchanged | 256-322 | 0.32-0.46 |
| Without the coalescer's shared counter, which was the first guess | 259-314 | 0.34-0.43 |
| `send_wait` admitted like `send` | 298-483 | 0.21-0.27 |
| No admission | 363-453 | 0.22-0.26 |

**Cause.** A window's position is updated once in 37 ms, and at a refusal. So a session that sent 64 messages in that time was at the waiters' limit, although only a few were open.
The refusal's update ended the wait at once, but the thread had by then begun it, and had written its batch.

**Fix.** A waiting sender tries again if its refusal has ended the wait. The benchmark then has 416,000 to 460,000 writes a second, against 413,000 to 446,000 with release 0.5.0.

**Test.** `AdmissionTest.WaitingSenderWithFewOpenMessagesNeverWaits` counts 729 waits without the fix.
