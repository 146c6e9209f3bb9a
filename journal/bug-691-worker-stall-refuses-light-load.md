# Bug 691: a worker's stall gets a light load refused

Found by a tester of 0.5.0, a model. At a third of the capacity, three stalls of 2 s caused 98 to 460 refusals.

**Cause.** During a stall, `max_requests_in_progress` doubles every 500 ms. The sender took those dispatches for a slow queue.

**Fix.** While that limit is reached or raised, a message leaves the queue only at its release, so the stall is a stall. Afterwards the receiver reports that the shared backlog drains, and no sender's cap applies. The script has no refusal.

**Tests.** `AdmissionTest.StallOfAWorkerRefusesNoCall` and `StallOfAWorkerRefusesNoneOfManyTenants`.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
