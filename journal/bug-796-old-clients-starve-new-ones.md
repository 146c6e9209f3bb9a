# Bug 796: clients of release 0.5.0 starve an upgraded one

Found by a tester, a model, within an hour after [the receiver's report](queue-report.md) was added. A regression. Beside an overload by 100 old clients, every call of an upgraded client was refused.

**Cause.** Turns needed a short queue, and the old clients wait for no turn.

**Fix.** One turn is given for every eight releases, whatever the queue. In the script, 38 of 41 calls pass.

**Tests.** `AdmissionTest.SessionGetsTurnsBesideSendersThatObeyNone`.
