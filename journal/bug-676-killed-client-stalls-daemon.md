# Bug 676: a killed client made an idle daemon `stalled`

**Found by** a tester of 0.5.0, a model.

**Symptom.** While a backfill used much of the send limit, a client was killed. The daemon became `stalled` with an idle worker.

**Cause.** While memory is short, the requests of a client that does not answer are not dispatched. They counted as the daemon's stuck work.

**Fix.** They wait for that client, so they no longer count. What the application holds or has paused still does.

**Tests.** `SessionCallTest.RequestsOfADeadClientThatWaitForMemoryAreNoStuckWork`.
