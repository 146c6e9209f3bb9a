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

## Under load

Separate runs on a shared machine differ by 15%, which hides these changes. So the versions ran in one cluster: 450 daemons on 6 cores,
where daemon i runs version i mod n, each with 200 peers and 60 messages/s. CPU time was corrected for each daemon's message count, and
its standard error is about 0.15%. Each row is against the version without that change.

| Change | CPU under load | CPU of the cold start | Kept |
| --- | --- | --- | --- |
| The standby thread sleeps on a timer that the loop postpones, and does not wake every 40 ms | -6.9% | -1.6% | Yes |
| Ticks and statuses prefetch the links, and a tick copies no `shared_ptr` | -3.9% | -1.6% | Yes |
| IPsec-MB's VAES functions without its manager | -1.0% | -0.6% | Yes |
| Link-time optimization and `-fno-plt` | -1.3% | -1.4% | No: too little for installed libraries that would depend on one compiler |
| Prefetching a link for each socket event | -0.6% | +0.5% | No |
| Prefetching the AES keys too | +0.3% | -0.5% | No |

The manager's self-test made unused code resident: the median daemon went from 19.1 to 16.0 MiB. At full size on a fresh machine the
largest idle daemon did not shrink (20.0-21.3 against 20.2-21.4 MiB), and the reason was not found.

Of what remains, 30% is `send` with the receiver's TCP input, 12% `epoll_pwait2` and 7% `recv`. The user-space part is spread over
the first touch of each function after a wake-up.
