# Bug 855: daemons of release 0.5.0 take nearly all of an overloaded worker

**Open.** Found by a tester, a model. A regression from [the receiver's report](queue-report.md), which lasts only for an overload during the upgrade.
With equal loads, the upgraded half of 40 daemons gets a tenth of the worker, and the other half is never refused.

**Cause.** Only upgraded peers obey the receiver's limit and its turns. The others keep the queue full, so the turns stay at their minimum of one in eight releases.

No fix was tried. More turns would not suffice, by calculation: with a limit of one message and a wait of 5 s, 20 sessions complete 4 messages a second.
The receiver would have to lift its limit while peers that obey none hold most of the queue.

**Test.** `AdmissionKnownIssueTest.DaemonsKeepTheirShareBesideSendersThatObeyNoLimit` is the expected failure: 567 calls against 3,431. Its other daemons have no window either, unlike those of release 0.5.0.
