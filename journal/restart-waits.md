# A restart waits for no timer

## Problem

A trace of release 0.5.1 showed a restarted daemon with 200 peers booted after 30 ms, and available at its last peer after 2.3 s, on idle CPUs.

| Wait | Time | Now |
| --- | --- | --- |
| Peers learn of the boot in turn | 0.3 s | Pushed at once |
| The first dials are spread | 1.35 s | [A limit on handshakes](handshake-limit.md) |
| The flag `connecting` is checked | Up to 0.17 s | Checked with the connection that can end it |
| Its end, a first boot and a mark-up answer the peer's next status | Up to 1 s | Pushed at once |
| A monitor without a leader drops a boot | Up to 1 s | Held |
| A new leader ignores a follower's first batch | 0.25 s | Held |
| A follower notices that it has caught up only with the next heartbeat | 0.25 s | Noticed when it applies that epoch |

## Decisions

**Pushes have no pace of their own.** The leader's budget of epochs already limits the whole cluster to 10,000 updates a second. A prototype had false verdicts with 51 daemons on each core.
With 400 on 32 cores, none of 19 runs had one. A window of unconfirmed pushes was not built: it needs an answer to each push, which doubles the messages.

**A daemon stays interested in a peer without a session** while the map shows that peer unavailable. An application may open its next session only when the peer is back,
and would then have learned that up to 1 s late.

**Only boots and shutdowns are held.** A late periodic status could make a daemon that has just lost power look alive.
A held request is not adjusted for its wait, because the protocol treats it like any message that was slow in transit.

**The flag is checked twice, not 200 times.** A check reads every session. So it counts the connections that are missing, and the next check is due when that many have been made.
The timer remains for backlogs and for the timeout. The cost: an application that opens its sessions only after a peer has dialed it ends the flag early.

**A client that has gone is ticked every 2 s,** not four times a second, if its session has no message. The prototype skipped all ticks, but status and timeouts then need rules of their own.
`AbsentClientTest` counts 40 ticks in 10 s before, and at most 6 now. A client that dies with an unconfirmed reply is ticked as before.

## Measurements

201 daemons and five monitors on four cores, which other programs' builds kept busy. The figures of 0.5.1 are from the earlier trace.

| | 0.5.1 | Held boots and pushes | And the limit on handshakes |
| --- | --- | --- | --- |
| A restart, until available at every peer | 2.3 s | 1.62, 1.66 s | 0.48, 0.55 s |
| Of that, after the last needed connection | 1 s | 15, 13 ms | 22, 11 ms |
| A mark-down, until peers see the mark-up | 1 s | 45 ms | 33 ms |

The last two columns use libssl, and the restarted daemon needed 250 to 330 ms of CPU time on one thread. So the target of 0.2 s needs cheaper first connections, not fewer waits.
