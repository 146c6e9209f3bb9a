# Bug 854: an overload is not refused once its requests wait for credit

**Open.** Found by a tester, a model. Release 0.5.0 has it too. 100 tenants offer a worker twice its capacity, with requests of 256 KiB and an inbox of 128 MiB. The p99 is 10 to 12 s.
With the default inbox, requests of 4 MB show it, and so do those of 512 KiB after one stall.

**Cause,** by reading. The receiver withholds credit, so the queue forms at the senders. `QueueMeter` counts only arrived messages, and each sender's window always admits one message.

No fix was tried. The meter would have to count the messages that `CREDIT_REQUEST` announces.

**Test.** `AdmissionKnownIssueTest.OverloadByTenantsThatWaitForCreditKeepsWaitsShort` is the expected failure, with a p99 of 7 s.
