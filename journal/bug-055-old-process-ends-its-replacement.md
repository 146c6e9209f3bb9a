# A replaced monitor ends its replacement

Found by the tester of the operator's tools, a model. An old process was paused during its sync, and resumed after its replacement had become a follower. Both exited with 3.

The old process had not joined its messenger, so it took a higher incarnation. The replacement exited when that superseded it, and consensus then fenced the old one.

Incarnations no longer end a working monitor. A superseded one waits for 0.75 s, in which the other process can confirm its generation. It then asks the other
monitors as a client, and exits if a later generation is confirmed. Otherwise it reconnects with a higher incarnation. A process that has not confirmed its own
generation waits 3 s, then 12 s, then 16 s. A `failed` monitor exits when it is superseded.

The tester of the quorum, a model, broke the first version twice:

| First version | Failure |
| --- | --- |
| The loser reconnected to learn the outcome | That superseded the winner, and a winner of release 0.3.0 exited, in 4 of 4 runs. It still does if every other monitor runs that release |
| A recovering process had not joined, and only the voter backed off | A duplicate that could not recover kept the voter disconnected, and 4 of 4 writes failed |

Joining earlier alone would fix only this order of events, and not [bug 121](bug-121-returning-monitor-ends-its-replacement.md).

Test: `RecoverCommandTest.ReturningProcessWithLostWritesExitsAndItsReplacementStays`. A duplicate that cannot serve disconnects the voter for about 1 s at each of its attempts.
