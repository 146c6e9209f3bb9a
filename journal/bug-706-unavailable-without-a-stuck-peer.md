# Bug 706: a send fails with `unavailable` for a peer that is not stuck

**Open, and reproduced only on saturated CPUs.** Found by an outside audit of release 0.5.0, whose `calls-overload` failed with seed 1.

That scenario has queues of 32 MiB, messages of up to 2 MiB and random faults. On four cores that were 98 to 100% busy, three of four runs (seeds 1, 3 and 1, not 2) each had at least four such sends, among 290,000 to 520,000 accepted ones.
The audit asks for eight idle cores, because it allows a confirmation only 250 ms to reach its sender. So these runs do not show whether the product or that allowance is wrong.

Two causes are possible by reading, and neither was confirmed. A sender without CPU time counts its own delay in reading an acknowledgement as the peer's stall.
And `SendQuota::handle_tick` counts a stall for a refused sender with nothing outstanding while the peer has paused the channel, which the audit does not excuse.

It has no test. The session simulator's weaker check, that nothing was confirmed for 700 ms, passed 22,000 new seeds.
