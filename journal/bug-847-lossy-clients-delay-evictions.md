# Bug 847: beside lossy clients, clients that were cut off stopped all dispatch for 7 s

Found by a tester, a model. It was a regression of [the second attempt at bug 81](bug-081-evictions-under-congestion.md), and was in no release.

**Symptom.** 100 clients lost 12% of their packets, and 30 others were cut off with 64 MiB of replies each. A healthy client's call of 100 bytes took 6.6 to 6.9 s, against 0.45 s before.

**Cause.** No client with unacknowledged bytes was evicted while any three others kept recovering from TCP timeouts. The spared backlogs kept the deferral gate closed until their connections timed out.

**Fix.** That attempt is undone, so bug 81 is open as before. An evicted client gets its messages back, which costs less than a stop of every peer. These narrower versions were rejected by reading:

| Spare a client only | Reason |
| --- | --- |
| While nobody waits at the gate | In bug 81, the replies exceed the send limit, so sessions wait there too |
| If it has recovered itself | Its first stall is not covered, and a lossy client that is then cut off has the same effect as now |
| For a bounded time | Two retransmission timeouts and the recovery already exceed P3's 1 s |

**Test.** `CongestionTest.ClientsThatAreCutOffBesideLossyOnesStopNoRead` fails with the attempt.
