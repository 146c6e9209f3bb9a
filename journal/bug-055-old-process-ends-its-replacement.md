# A replaced monitor ends its replacement

Found by the tester of the operator's tools, a model. An old process was paused during its sync, and resumed after its replacement had become a follower. Both exited with 3.

The old process had not joined its messenger, so it took a higher incarnation. The replacement exited when that superseded it, and consensus then fenced the old one.

Incarnations no longer end a working monitor. A superseded one waits for 0.75 s, in which the other process can confirm its generation. It then asks the other
monitors as a client, and exits if a later generation is confirmed, or if the leader's member list shows that another process of its name follows. While the others are a working majority, it keeps asking for 30 s. Otherwise it reconnects with a higher incarnation. A process that has not confirmed its own
generation waits 3 s, then 12 s, then 16 s. A `failed` monitor exits when it is superseded.

The tester of the quorum, a model, broke earlier versions three times:

| Earlier version | Failure |
| --- | --- |
| The loser reconnected to learn the outcome | That superseded the winner, and a winner of release 0.3.0 exited, in 4 of 4 runs. |
| A recovering process had not joined, and only the voter backed off | A duplicate that could not recover kept the voter disconnected, and 4 of 4 writes failed |
| The voter always reconnected after 0.75 s | A replacement with an `fdatasync` of 0.6 s or more never confirmed its generation, in 4 of 4 runs |

Releases 0.3.0 and 0.2.0 report no generations. With only such peers, the old process reconnected after 30 s, and both it and a replacement of 0.3.0 exited (one run). The question to the leader
needs no new field, and now only the old process exits (one run). It costs one empty log entry for each question, and up to 3 s if no monitor answers.

Joining earlier alone would fix only this order of events, and not [bug 121](bug-121-returning-monitor-ends-its-replacement.md).

Test: `RecoverCommandTest.ReturningProcessWithLostWritesExitsAndItsReplacementStays`. With the programs of release 0.3.0, it failed: the replacement exited as
superseded, the old process still ran after 60 s, and the next write found no quorum. The test starts the old process from its disk, as in bug 121. It does not pause one during a sync.
`ReplacementTest` covers the first and third rows of the table and the question to the leader. Its three tests failed with a check that always reconnects.

A duplicate that cannot serve disconnects the voter at each of its attempts: for about 1 s if the quorum needs that voter, and otherwise for 30 s.
[Bug 740](bug-740-second-process-disconnects-a-needed-voter.md) has narrowed that.
