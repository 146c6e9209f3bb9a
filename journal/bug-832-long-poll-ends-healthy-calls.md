# Bug 832: beside a long poll, a healthy replica counted as hung

Found by the tester of flow control, a model. It was a regression of [the fix for hung replicas](bug-065-paused-replica-fills-inbox.md#a-replica-whose-workers-hang), and was in no release.

**Symptom.** A primary had a long poll open at an otherwise idle replica. When another replica's pause filled the inbox, a new write to the first ended with `outcome_unknown` before it was 1.2 s old.

**Cause.** The unconfirmed poll made the idle time count as a stall, and an expired timer ended calls of any age.

**Fix.** A call must itself be as old as the timeout. Younger ones end only after two such calls have, with no confirmation since. Without that exception, the retries to a hung replica would fill the inbox for 1.5 s again and again.

**Tests.** `LongPollTest`. The simulator's check of the cause of `outcome_unknown` now includes the call's age.

**Cost.** None measured. A long poll can still lengthen the timeout, because the stall that it ends with is remembered.
