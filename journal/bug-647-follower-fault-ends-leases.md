# One follower's fault ends leases with a short TTL

Found by a tester of 0.5.0, a model. A pause of one follower deleted 5 to 10 of 24 locks with a TTL of 1 s.

## Cause

The client needs about a second to leave its monitor: a probe's timeout, a handshake and two more probes. The leader's timers continue.

## Fix

A renewal without a response after an eighth of the TTL also goes to the last known leader, and after each further eighth through another monitor.
These requests need no probe. They carry the client's write position instead, as a follower's read does.
[Bug 753](bug-753-hedged-renewals-start-handshake-storm.md) has since changed when a client dials.

| Option (argued) | Outcome |
| --- | --- |
| Shorter timeouts of the search while a lease exists | Each step still needs two probes, and slow links never settle |
| A permanent session with the leader for each holder | Undoes [one session for each client](one-monitor-session.md), and fails if that link is cut |
| All monitors at once | A slow leader would cost each holder a handshake with every monitor |
| No probe for the first request either | The probe also finds the leader and reports the watches. Its delay is now at most an eighth of the TTL |

## Test

`LockFaultTest.RenewalNeedsNeitherAProbeNorTheClientsOwnMonitor`. The tester's script now loses 0 of 24 locks.

## Cost

One timer for each renewal. A late renewal costs a handshake and a request for each further monitor, and those sessions close after 10 s.
