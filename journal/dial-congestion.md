# Congestion control of handshakes

When 2,400 daemons started at once, connections stopped at 75,000 of 240,000, after 370,000 dials and 111,000 listen
overflows. A daemon had 16 dial slots, but a dial left its slot after 50 ms. Under overload that is 320 dials a second
with no feedback, while the machine serves about 4 for each daemon. Every handshake waited longer than `handshake_timeout`,
and failed after its CPU time was spent.

With W dials in flight for each daemon, a handshake takes W x 2,400 x 3.5 ms / 32 cores, or W x 0.26 s. W must stay well below 19.

## The acceptor

It closes a connection without a handshake if the dialer has closed it, or if it has waited in the backlog for three
quarters of `handshake_timeout`. Without the second rule, a long FIFO serves only dialers that are about to give up. These
were built together with the first window, and not measured by themselves.

### Slow reconnects in a cold start

Up to 5 of 240,000 sessions stayed down for 12 to 13 s. The suspect was a late starter's queue, but the histories also showed pairs that
had both started in the first second. 450 daemons on 6 cores reproduce it. The logs gave the sequence:

1. A daemon has 1/75 of a core, and served its accepted handshakes in turn, so with dozens of them each took about 5 s. The dialers'
   windows do not see that queue.
2. One side finished just inside `handshake_timeout`, and the other closed the connection with "expired before RESUME". That is how a
   session lost a connection with no fault.
3. The reconnect went first at its dialer, but at the acceptor it joined the same queue, and timed out two or three times.

Now handshakes that have begun go first, and new ones are answered four at a time, reconnects first. The acceptor recognizes a
reconnect by the key in its ClientHello. With 450 daemons on a shared machine, connection ends lost in the cold start went from 188 to 6-26,
and the longest such outage from 10.2 to 3.0-3.5 s.

Closing a waiting connection after half of `handshake_timeout`, not three quarters, was a mistake: a restart storm then discarded
16,000 to 21,000 ClientHellos.

A restarted daemon also ran handshakes with certificates before it had joined, and then refused those peers. Such reconnects now wait for
the join. This was not measured by itself.

## Cancelled dials

Counting the outcome of every attempt at full size showed 25,000 cancelled dials in `mark_down_reset` and 20,000 in `restart`, for
23,400 sessions. Each peer dials the target at once, and its ClientHello waits there. Then the map brings the new port or incarnation,
which cancels the dial and starts another. A cancelled dial now keeps its connection for 250 ms, and the next dial continues it.

With 450 daemons and 4,300 sessions in a storm, cancelled dials went from 4,295 and 3,954 to 768 and 949, though the second run also had a fifth
less load. At full size, together with the three-quarters rule, the two recoveries went from 3.6 and 8.1-9.6 s to 2.6-3.7 and 5.0-7.8 s.

Left alone: 150,000 refused connections while the 120 daemons are down, and crossing dials, about 5% of a cold start's handshakes.

## The dialer

"Mass reconnect" aborts every connection of 150 daemons with 148 peers on 2 cores of a busy machine: as many daemons for
each core as `storm-full` has.

| Window | Cold start of 2,400 | Mass reconnect | Problem |
| --- | --- | --- | --- |
| 16 slots of 50 ms | Never ended | | |
| Sized by the mean handshake time | 34 s, no listen overflow | 9.6 s | A session that lost its connection waited up to 18 s behind first dials. On the fleet, a few slow peers cut a daemon to 2-4 dials a second |
| Sized by the fastest of 8 handshakes; a reconnect bypasses it after 1.5 s | | 32 and 48 s, with 317 and 217 false mark-downs | Some handshakes are fast even under overload. The bypass offers more work than fits in the timeout |
| Sized by the time that a reply waits in the dialer's socket; reconnects first (chosen) | 26-32 s; see [full-size.md](full-size.md) | 6.7 and 11.9 s, no false mark-down | At this density the CPU time alone is near the 10 s limit of a reconnect |

The window exists for daemons that share CPU, so it now measures only that. A slow peer or link leaves it open.

## Spreading idle dials

A daemon that loses all its connections was dialed by 100 peers at once, and a dial with a waiting message queued behind
them. Dials without a message now start at a random time within 1 ms for each known peer.

## False mark-downs under overload

In the collapsed runs, a third of each daemon's peers reported it while its own status was under a second old. Each
mark-down caused a rebind and 148 more handshakes. The reporters were not discounted, because they still heard someone on
most hosts. The leader now ignores reports about a daemon that it hears while more than half of such daemons are reported.
The cost: if over half of the daemons are cut from their peers and reach the monitors, none is marked down.

`storm` scaled to 130 daemons on 2 cores, at about 3 and 9 times the load that they can carry, had no false mark-down. It had
stalls, slow reconnects and messages still queued after the drain.

## Restarts on a machine without CPU reserve (0.2.0)

Resumptions now bypass the window and the queue ([fast-reconnect.md](fast-reconnect.md)). The three ClientHello priorities, the
random spread of idle dials and the continuation of a dial to an old port went with that.

On 25 one-core machines with 10 daemons of 200 peers each, two machines lost power. Their sessions were back after 26 s, against the
promised 10 s. A throttled local copy counted over 900 accepted connections for a restarted daemon's 200 sessions: it refused each
unknown secret at once, the peer came back with a ClientHello, and that expired in the queue behind the daemon's own dials.

A refusal now waits while certificate handshakes are queued, own dials yield to waiting ClientHellos, a one-core machine starts no
worker, and handshake ACKs are piggybacked. One run with all four: 23 s, so **the promise is still missed there**. Each session had
exactly one TLS handshake, and each daemon accepted 640 to 740 connections. The time of one daemon:

| Part | Time |
| --- | --- |
| From the start to the join | 3 s |
| OpenSSL: 2.0 ms for each end, against 0.6 ms with warm caches | 0.4 CPU-s |
| Everything else, the load included | 0.3 CPU-s |

The ten daemons together got a third of the core. The rest went to the hypervisor, the network tunnel and other work. The cold start of
the same machines takes 15 s, which bounds what scheduling can gain. OpenSSL's profile is flat: signature checks are 17% of a
connection, certificate parsing 13% and key generation 6%.

Not built: tickets under a key derived from the process's private key, with a new key exchange. They would remove the certificates
from a restart, but a stolen key could then impersonate any peer to its owner. Also not built: continuing with TLS on the refused
connection, which would save one TCP connection for each session.

Workers make no measurable difference to a saturated machine: a cold start of 21,000 sessions on 6 shared cores took 85, 94 and 83
CPU-s without them, and 98, 79 and 83 with them. They add 0.3 to 3 MiB to the largest daemon.

Six machines of 8 vCPUs compared the recovery from a restart. The figures are medians, with the range.

| Variant | 1 of 201 daemons, spare CPUs, 18 restarts | 30 of 600 daemons, saturated, 6 restarts |
| --- | --- | --- |
| No workers | 386 ms (344-536) | 11.7 s (8.4-14.4) |
| Up to 3 workers (chosen) | 278 ms (210-358) | 11.1 s (9.4-11.9) |
| Workers, and idle certificate dials spread over 1.5 s (not kept) | | 10.8 s (9.3-15.6) |

Of the 18 saturated runs, 11 failed their checks. `storm-full` on 32 vCPUs, run once before the four changes above, recovered in 0.41
s from the mark-down, 0.80 s from the reset and 8.5 s from the restart, with one `stalled` violation. Its cold start took 34 s. The
targets for the last two are 3 s and 20 s. At 4 ms for each session, 24,000 sessions need 96 CPU-s, on a machine that has 4 spare cores.

## One signal, and no waiting in the backlog (0.3.0)

**The throttle replaces the window.** Cold starts on one core each, in ms of the daemons' CPU time for each session; one run each, without steal
or a false mark-down.

| Certificate dials | 120 daemons, 40 peers | 400, 20 | 700, 10 |
| --- | --- | --- | --- |
| Not limited | 4.2 | 8.5 | 14.5 |
| The window, by read delay | 3.9 | 7.0 | 18.1 |
| An interval of w + w²/100 ms, where w is the wait for a CPU | 4.1 | 6.9 | 12.9 |

The linear term was then dropped, because it would slow a process beside CPU-bound neighbors; that form was not measured at these densities. The cost still
grows with the density. In a profile, the connectors had a third of the core at most. The rest was the periodic work of so many processes.

Ten restarted daemons with 200 peers, pinned to one core beside 6 or 24 busy loops, on a busy machine. Each pair of rows ran at the same time.

| Variant | Recovery, s |
| --- | --- |
| The window | 6.3; 7.6 |
| The throttle, with new dials only behind fewer than 8 TLS steps | 7.3; 9.0 |
| The window | 10.2; 12.2 |
| The throttle, with new dials only when no server's step waits (chosen) | 7.6; 11.4 |

The throttle alone took 7 s in one run and 16 s in another. **A restart without CPU reserve can still exceed 10 s.**

**TLS threads** now start from 64 waiting steps, which a monitor's clients reach. Without them, 400 daemons started in 4.4 s and 119 CPU-s, against 4.5 s and 129.

**The listeners are always read.** With 256 slots taken, the connector used to stop accepting, so everything waited in the kernel's backlog. It now evicts. A marker in
the ALPN list puts servers before clients; source addresses would fail where both share a host. The time of `seqlink kv list`, in seconds:

| Other connections | Before | Now |
| --- | --- | --- |
| None | 0.04 | 0.05 |
| 300 that sent one byte | 1.49 | 0.06 |
| 1,500 that sent one byte | 1.69 | 0.04 |
| 1,500 that stall after a whole ClientHello | 4.51 | 1.60 |

In the last case a client still waits for the eviction age. Servers and resumptions do not.

## Crossing dials

A trace of every attempt showed that the two halves of the dial window do not keep the sides apart under load: a handshake then takes about a second, and the
acceptor learned the dialer's name only at its end. A cold start of 21,000 sessions abandoned 4,800 to 5,800 dials, most of them after the acceptor's signature.

The ClientHello now carries the dialer's name, and the acceptor's own dial yields to it. The acceptor never holds a ClientHello back, because its own dial may
lead nowhere. The name is not authenticated, so a dial yields only once, until three quarters of `handshake_timeout` after its start.
Without that limit, an unanswered dial, a stalled ClientHello and the second attempt could take one timeout each, 15 s in all.

| Cold start of 30,000 sessions on 8 cores; three machines, two pairs each | Before | After |
| --- | --- | --- |
| CPU for each session, ms | 3.68, 3.22; 3.86, 3.41; 4.19, 3.77 | 3.26, 3.07; 3.69, 2.97; 3.96, 3.47 |

The mean gain is 8%. The later run of a pair tended to be faster by a few percent anyway, and "after" was always the later one.

## A restart on one core, by the second

The restarted machine of the [rehearsal](fleet.md#the-second-rehearsals) has no idle time. The connectors take about 42% of it, the tunnel 23%, the
host's own packet processing 25% as steal, and the event loops 7%. It finishes 200 to 260 handshakes a second while it also serves the backlog, and needs 2,000.

| Waste | Change | Result |
| --- | --- | --- |
| 2,000 peers dialed the dead machine every 0.75 s. The boot took 2 s, and 1,400 to 1,750 resumptions waited for it and were then cancelled | With 200 peers, the backoff after a peer's exit grows to 4 s | The first sessions connect within 0.5 s, and 70 to 210 resumptions are cancelled |
| 360 to 1,200 ClientHellos expire in the queue and return, which costs up to 2 s | None | A longer wait needs a longer `handshake_timeout` at the dialer |

The slowest of three restarted machines took 13.3 s before that change and 13.5 s after it, on other machines: more ClientHellos arrived early and expired. The fastest
went from about 10 to 8 s. Without both kinds of waste, the slow machines would still need about 11 s.

## Cold starts on one core, again

Cold starts of 120, 400 and 700 daemons were profiled on one core. The connectors took 2.0, 2.6 and 4.0 ms for each session, of a total of 3.1, 6.3 and 19. The rest belongs to
a daemon and not to a session: 12 to 17 ms for its start, and about 1 ms a second for statuses, probes, keepalives and the map. At 700 daemons that periodic work is three
quarters of the core, and each daemon has only five sessions to divide it by.

**Name probes caused a collapse.** Once a probe needed an answer from the peer's connector, late answers counted as failures, and each failure started more probes. 400
daemons on a slow core stopped at 2,864 of 4,000 sessions, with 432,000 probes that were aborted before their answer.

| Option | Result |
| --- | --- |
| No probes while the daemon reports overload | No effect: 49,900 aborted probes against 53,600. The scheduler delays the connector, which uses CPU time, and not the thread that measures lateness |
| A query that TCP has delivered waits 8 s for its answer | At most 2,100 in a minute, and typically 150, with 300 daemons |
| The same, only while several peers are late (chosen) | One program that accepts and never answers is still detected after 1.5 s |

**The throttle has no slow start.** A connector that has slept is scheduled promptly, so it measures no wait and sends its first dials together. With 300 daemons on each
of 24 slow cores, about one dial timed out for each session, most before the acceptor's signature. An interval that grows with the cube of the wait, up to 8 or 16 s, cut that
by only a tenth to a fifth, and the limit of 16 s gave false mark-downs in 3 of 6 finished runs. Neither was kept.

With the probes and the crossing dials fixed, 200 daemons of 20 peers took 9.7 ms for each session, against 9.9 ms at 87865ae, whose probes needed no answer (the means of 20 slow cores, in
alternating order, without a false mark-down). One run on the first machine, which was slower that hour, gave 4.8 and 9.7 ms for 120 and 400 daemons, and 700 had not connected after 86 s.
**The cost for each session still grows with the density.**

## Cold starts on one core: 0.3.0 against 0.2.0

One run each of 1088ecc and ce9c69e, all ten at once, each on its own core of an idle machine. No finished run had a false mark-down or a violation.
Pairs are 0.2.0; 0.3.0.

| Daemons | Peers | Cold start, s | CPU for each session, ms | CPU for each daemon, ms |
| ---: | ---: | --- | --- | --- |
| 120 | 40 | 12.6; 12.0 | 4.2; 4.0 | 84; 81 |
| 120 | 20 | 7.7; 7.8 | 4.7; 4.9 | 47; 49 |
| 400 | 20 | 47.0; 42.4 | 9.6; 8.7 | 96; 87 |
| 700 | 10 | 99.2; 86.1 | 22.9; 20.2 | 115; 101 |
| 700 | 20 | Neither finished in 130 s | | |

With 20 peers, a session costs 1.8 times as much at 400 daemons as at 120, against 2.0 times in 0.2.0.
