# Bug 855: daemons of release 0.5.0 took nearly all of an overloaded worker

Found by a tester, a model. A regression from [the receiver's report](queue-report.md), which lasted only for an overload during the upgrade.

**Cause.** Only upgraded peers obey the receiver's limit and its turns, so the others refilled all room that those made. An upgraded sender's window also sees the worker's queue,
and the window of release 0.5.0 only the dispatch.

**Fix.** The receiver counts the messages of the peers that obey no limit. Turns admit as many of the others, unless [the old peers stay below the capacity](bug-891-old-clients-below-the-capacity.md). Once those messages alone exceed the limited wait, the backlog limit follows their excess,
and the reports end at the dispatch.

| Real processes, 20 old and 20 upgraded daemons, calls of 4 KiB, one run of 12 s: calls of the upgraded ones | Before | After | All on 0.5.0 |
| --- | ---: | ---: | ---: |
| Equal loads: completed, of about 2,400 | 199 | 880 | 1,180 |
| Loads of 3 and 17 a second: completed; refused | 88; 603 | 408; 0 | 403; 0 |

**What failed.**

- A limit that follows all unlimited messages, not their excess. With 10 old daemons of 40, the simulated p99 rose from 0.6 to 4.2 s, for 12% more calls of the upgraded ones.
- The limit alone. With 4 KiB, the upgraded daemons' own windows then refused, and they completed 481.
- Counting all held requests of a client. One old tenant's flood raised the p99 of 299 others from 0.45 to 1.2 s. The scheduler shares the worker among tenants, so each session of a client counts once.

**Cost.** While old peers alone overload a worker, the upgraded ones wait as long as they do, which is as long as with release 0.5.0. Each message of an old peer costs up to three atomic additions.

**Tests.** `AdmissionTest.DaemonsKeepTheirShareBesideSendersThatObeyNoLimit` and `TenantsKeepTheirShareBesideSendersThatTakeNoTurns` fail without the fix. `FewSendersThatObeyNoLimitLeaveWaitsShort` guards against the first attempt.
