# Handshakes timed out during a replay of over 120 s

**Found by** the simulator ([replay-pacing.md](replay-pacing.md#limits)).

**Symptom.** Sessions that lost their connection during such a replay were still down 10 s later.

**Cause.** The minimum rate ended any backlog within 120 s, whatever the link could carry, and the limit itself ended then too.

**Fix.** The minimum rate yields at a queueing delay of 600 ms, and the 120 s count from the last long queue. [congested-paths.md](congested-paths.md) has the options and the costs.

**Test.** `ReplayProgressTest.VeryLongReplayLetsSessionsReconnectWithin10Seconds`, which was an expected failure.
