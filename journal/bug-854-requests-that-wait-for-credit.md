# Bug 854: an overload was not refused once its requests waited for credit

Found by a tester, a model. Release 0.5.0 has it too. 100 tenants offered a worker twice its capacity, with requests of 256 KiB and an inbox of 128 MiB. The p99 was 10 to 12 s.
With the default inbox, requests of 4 MB showed it, and so did those of 512 KiB after one stall.

**Cause.** The receiver withholds credit, so the queue forms at the senders. `QueueMeter` counted only arrived messages, and each sender's window always admits one message.

**Fix.** The receiver estimates each sender's unsent messages from its `CREDIT_REQUEST`, up to 32. They count while the arrived messages wait for each other, and at least half of those were announced.
Otherwise they wait for something else, such as memory that a stuck replica holds, and must not limit the healthy sessions. A paused channel, a tenant at its limit and a stuck account announce nothing.

The tester's script now has a p99 of 0.44 s.

| Simulated, twice the capacity: admitted p99 in seconds 20 to 30 | Before | After |
| --- | ---: | ---: |
| 100 tenants, 64 KiB, inbox of 32 MiB | 7.4 s | 0.35 s |
| The same with 300 tenants | 17.5 s | 0.28 s |
| The same with 100 sessions of one tenant | 7.1 s | 0.85 s |
| 100 tenants, 4 MB, default inbox, worker of 40 ms | 21.2 s | 0.54 s |
| 100 tenants, 512 KiB, default inbox, a stall of 2 s | 14.3 s | 0.73 s |

**What failed.**

- Counting only while other accounts queue for the inbox. That flag changes many times a second, and is off while each session waits for its own message: 30 tenants kept a p99 of 1.1 s, not 0.45 s.
- Judging the drain after a stall by the announced count. A sender repeats its request only with its next message, so that count grows while the backlog shrinks. At 0.8 times the capacity, a stall of 2 s then refused 97 calls instead of 0.
  Waiting for one round of requests did not suffice. So announced messages are left out for five times a stall's duration, unless the stall has interrupted an overload.

**Cost.** Up to six atomic updates for each message that asks for credit. As with small requests, a light tenant now waits for turns beside 100 others that overload the worker: 11 of its 31 calls were refused, against 2.

**Open.**

- The first 4 s of such an overload still have a simulated p99 of 1.2 to 2.5 s, and a backlog of 4 MB requests reaches 4.9 s before it shrinks ([bug 776](bug-776-sudden-overload.md)).
- An overload that starts within those five stall durations is refused only after them.
- Before a worker of 200 ms for each request of 4 MB, waits reach 4 to 21 s, and in 5 of 16 runs they are still above 4 s after 20 s. Counting stalled accounts for 10 s instead of 750 ms left 4 such runs.
  By reading, the few arrived messages wait for less than three service times, so they look like parallel work.

**Tests.** `AdmissionTest.OverloadByTenantsThatWaitForCreditKeepsWaitsShort` and `OverloadByOneTenantWhoseSessionsWaitForCreditKeepsWaitsShort` fail without the fix. `StallRefusesNoCallThatWaitsForCredit` guards against the second attempt.
`AdmissionKnownIssueTest.OverloadOfASlowWorkerByCallsThatWaitForCreditKeepsWaitsShort` is the expected failure.
