# A replay behind a standing queue ran at its minimum rate

**Found by** a run on 200 machines ([connect-before-traffic.md](connect-before-traffic.md#the-return-from-an-outage)).

**Symptom.** Replays to a host with a round trip of 70 to 170 ms took up to 24 s.

**Cause.** `ReplayLimiter` starts with an allowed delay of 50 ms, which only delivered segments raise. Behind a longer queue of other traffic, it fell to its minimum rate, and so delivered few segments.

**Fix.** A connection that is slow for a second and two round trips, and has lost no packet, raises its allowed delay above the one that it sees. The fleet was not run again. [congested-paths.md](congested-paths.md) has the options and the costs.

**Test.** `ReplayLimiterTest.ReplayBehindAStandingQueueFillsTheLink`.
