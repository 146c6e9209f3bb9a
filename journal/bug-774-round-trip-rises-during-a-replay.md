# A replay was slow after its round trip rose by 400 ms

**Found by** a review by a model, of the first `ReplayLimiter` ([replay-pacing.md](replay-pacing.md#limits)).

**Symptom.** The backlog shrank at the minimum rate, for up to 120 s.

**Cause.** The limiter knew a path's length only from the connection's minimum round trip, so it took any later rise for its own queue.

**Fix.** A delay that persists while the connection sends little is a standing delay, behind which the window grows. [congested-paths.md](congested-paths.md) has the options and the costs.

**Test.** `ReplayProgressTest.PathThatBecomesMuchLongerAfterTheHandshakeCatchesUp`, which was an expected failure.
