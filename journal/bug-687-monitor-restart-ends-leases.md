# Bug 687: a restart of all monitors on few CPUs ends leases

**Found by** a tester of 0.5.0, a model, with 2,000 holders at a TTL of 3 s, and five monitors on one CPU.

**Cause.** The new leader's timers ran while the holders waited for their handshakes, most of them at followers.

**Fix.** The leader does not know the followers' handshake queues, but it sees holders return. A connected holder renews three times in each TTL, so a lease's first renewal under this leader is overdue after half a TTL.
Each such renewal restarts every timer, during the leader's first 60 s. The leader also restarts the timers once it has applied the earlier terms' entries, because a replay can add leases after its election.

The tester's script ran on two CPUs, one for the five monitors and one for 1,400 holders. The holders' CPU was saturated too, and their reconnects took about 20 s.

| Version | Locks lost 12 s after the restart |
| --- | --- |
| Before | 1,248 and 1,207 |
| An overdue renewal restarts only the timers of leases that have had no renewal | 58 and 70. All 70 had been renewed once, so the handshakes also delay the renewals of connected holders |
| It restarts every timer (chosen) | 0 and 0, and 0 after 40 s in a third run |

The original script, with 2,000 holders on eight CPUs, was not run again.

**Limit.** The leader has no evidence if no other lease's renewal is overdue, as for one short lease among thousands of clients that hold none. It also has none if no holder returns for a whole TTL.

**Tests.** In `LeaseTableTest`: `NoLeaseExpiresWhileTheHoldersReconnectForLongerThanTheTtl`, which was the expected failure, `RenewedLeaseOutlastsTheReconnectsOfOtherHolders`
and `OnlyOverdueFirstRenewalsDelayAnExpiryAndOnlyForALimitedTime`.

**Cost.** After a change of the leader, a dead holder's lease lasts one TTL from the last overdue first renewal, so at most 60 s longer. A tenant can cause that delay by renewing many leases late.
