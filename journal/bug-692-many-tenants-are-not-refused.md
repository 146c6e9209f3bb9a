# Bug 692: an overload by 3,000 tenants is not refused

Found by a tester of 0.5.0, a model. At twice the capacity, 1 of 9,000 calls was refused, and calls waited for 12.9 s.

**Cause.** A window starts at 8 messages, and each session had one.

**Fix.** The receiver limits every session's backlog, and gives the sessions turns if one message each is too much. In the script, 4,669 calls are refused, clients wait 327 ms, and the other daemon 222 ms.

**Tests.** `TwiceTheCapacityTest`, `AdmissionTest.OverloadByHundredsOfTenantsKeepsWaitsShort` and `TurnsEndWithTheOverload`.

[The receiver's report](queue-report.md) has the design, its costs and the failed attempts.
