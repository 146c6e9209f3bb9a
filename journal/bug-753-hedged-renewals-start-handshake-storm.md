# Bug 753: a short pause of the leader started a handshake storm

**Found by** the tester of the fix of [bug 647](bug-647-follower-fault-ends-leases.md), a model. 640 clients held one lock each, with a TTL of 1 s, and shared four cores
with five monitors. A pause of the leader for 0.25 s deleted 256 to 640 locks, and each client dialed each monitor. 0.5.0 lost none.

## Cause

Two feedback loops took the CPU time that the leader needed to catch up.

1. A late renewal dialed one more monitor after each eighth of the TTL, and a slow leader makes all renewals late.
2. A client with a pending request woke every 10 ms, so 640 waiting clients woke 64,000 times a second. Without hedges, they still recovered.

## Fix

- A late renewal is repeated on the sessions that exist. It dials early only if TCP acknowledges none of those requests, which neither a pause nor a shortage of CPU time causes.
  Otherwise it dials after three eighths of the TTL, and 0.5 s at least. A client's dials are spaced, and end once a faulty minority cannot hold all its sessions.
- That leaves 167 ms for the handshake at a TTL of 1 s. So the leader expires no lease while a follower has been silent for 0.3 to 1.5 s.
- A client that awaits only renewals wakes for its next probe or timeout, and every 100 ms at least.

| Attempt | Result with 640 clients |
| --- | --- |
| Dial only if the monitor does not answer `GetStatus` with a leader | 640 lost. The clients of the paused leader dialed, their handshakes delayed the followers' answers, and then all dialed |
| TCP acknowledgements and the leader's delay, with ticks of 10 ms | No recovery before a shortened script's timeout, in 4 of 4 runs. The clients filled the cores before the first dial |
| The same without any hedge | None lost, in one run |
| With the slower ticks (kept) | None lost in 6 of 6 runs, and no new connection. A pause of 0.5 s: none lost, and 21 new connections, in one run |

## Tests

`LockFaultTest.LateRenewalDialsNoMonitorForAQuarterOfTheTtlWhileItsOwnIsReachable` and `LeaseScenarioTest.SilentFollowerDelaysExpiriesOnlyUntilTheSilenceTimeout`.
Only the testers' scripts check the slower ticks and the early dial.

## Cost

A follower's fault delays an expiry by up to 1.2 s. The clients of a paused follower renew after 0.5 s instead of 0.125 s at a TTL of 1 s, so `is_held` has less slack,
and so have their leases under a leader of 0.5.0.
With the leader and a follower of five monitors faulty, `is_held` became false for a moment for up to 9 of 16 holders. No lock was deleted.
