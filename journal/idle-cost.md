# The cost of an idle daemon

An idle daemon with 200 sessions used 1.35% of a core, so 2,400 of them used the whole machine before any load. It sends
and receives about 107 keepalives a second. Each woke the receiver on cold caches, for about 100 us of CPU in all.

| Option | Result |
| --- | --- |
| Fewer keepalives (not built) | The failure detector's thresholds need one every 2 s |
| TCP keepalives (not built) | The kernel answers for a paused process |
| All ticks of a machine at the same instant (not built) | Batches the wake-ups, but makes a latency spike four times a second |
| No wake-up for a keepalive that says nothing new (chosen) | 0.50% with 400 daemons, together with the two changes below |

Such a keepalive is the one-byte frame `IDLE`, so its record is shorter than any other. `SO_RCVLOWAT` is one byte above that
size, and the tick reads a socket when a keepalive is due. The silence of a peer is therefore understated by up to
0.4 s. Two details needed care: the last bytes of a split record must wake the reader, and closing a socket with an unread
`IDLE` would send a reset.

Two smaller changes, with their shares of the idle profile before:

- The status that a daemon sends each second asked the kernel for each session's round-trip time, and did not use it: 4%.
- It also looked each peer up in a tree of 2,400 entries: 2%. The map now has a hash index.

Half of what remains is the kernel's, mostly `send` on loopback, which includes the receiver's TCP input. A fifth is the tick's cache misses
on 200 sessions.
