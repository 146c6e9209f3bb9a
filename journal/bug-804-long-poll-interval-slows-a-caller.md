# Bug 804: the long poll interval slows a sequential caller for a whole CPU shortage

**Found by** a tester of `SaturationLimiter`, a model, on real processes. That limiter caused it.

**Symptom.** A daemon with 40 peers and 200 calls a second shares a CPU with 12 busy processes. A caller that waits for each answer made 23 calls a second instead of 97.

**Cause.** An episode ended only if the event rate halved, which other traffic prevents. Each saturated window prolonged it.

**Fix.** Episodes end after 10 s of saturation, until 5 s have passed without one. The caller then makes about 75 calls a second; 0.5.0 made 70. It is still slowed in those first 10 s.

**Tests.** `WakeupLimiterTest.LastingSaturationEndsTheLongIntervalUntilItHasEnded` fails without the fix. `SenderThatWaitsForEachAnswerKeepsMostOfItsRate` now covers 10 s instead of 60, or this limit alone would pass it.
