# Bug 210: a replay took delay spikes for loss

**Symptom.** On 200 machines, the recovery from a partition took 47 s. On one machine, with round trips of 40 to 80 ms and spikes of 150 to 450 ms, it took over 60 s.

**Cause.** Each spike caused a spurious retransmission during a late batch, which shrank the window that all connections shared, from 4.9 MB to 16 KiB within 6 s.

**Fix.** [One limit for each connection](replay-pacing.md#one-limit-for-each-connection) replaces that window. Six base round trips of delivered bytes may always be in flight,
so the rate returns within a few round trips of a spike. The reproducer now recovers in 2 s, and plain TCP in 20 s.

**Test.** `ReplayLimiterTest.DelaySpikesWithSpuriousRetransmissionsCostOnlyTheirDuration`. The run on 200 machines was not repeated.
