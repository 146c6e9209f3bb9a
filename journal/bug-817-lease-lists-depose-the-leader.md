# Bug 817: one tenant's lists of leases caused elections

**Found by** a tester of the operator's tools, a model.

**Symptom.** A tenant with 16,000 leases had 1,000 `list_leases` calls in flight. That caused 1 to 5 elections, and a killed daemon was down after up to 8.8 s.

**Cause.** The node's thread answers that request from memory, and counted a page of 4,096 leases as one get. So one pass, which should take a millisecond, encoded 512 pages and sent no heartbeat.

**Fix.** Such a request ends the pass, and costs its tenant as much as a list of keys. So do the other reads that memory answers with thousands of items: the access policy and the map's queries.

**Tests.** In `AdmissionTest`: `LeaseListsOfOneTenantDelayAnotherReadByFewOfThem`, `LeaseListsGetFewerTurnsThanTheGetsOfAnotherTenant` and `ReadsOfThePolicyOrTheMapDelayAnotherReadByFewOfThem`.

With the fix, three runs of the tester's script had no election. Their slowest requests took 0.15, 0.63 and 1.39 s on a machine with a load average of 60 to 100, so one missed the script's 1 s.
