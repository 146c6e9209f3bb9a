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
