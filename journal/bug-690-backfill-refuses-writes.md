# Bug 690: a peer's backfill gets the writes to that peer refused

Found by a tester of 0.5.0, a model. While a peer's 15,000 messages waited on channel 2 of this process, 4,006 of 4,243 calls to that idle peer on channel 0 were refused.

**Cause.** The window counted every message in the inbox of a higher channel as a possible answer.

**Fix.** The report names the channels on which the peer has answered this channel's messages, and only those count. The script has no refusal.

**Tests.** `AdmissionTest.BackfillFromTheTargetRefusesNoCall`.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
