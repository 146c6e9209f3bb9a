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

## One keepalive in 20 s, and no pass over all links

At ten daemons on a small machine, 107 keepalives a second for each took a third to a half of its CPU. The failure detector now needs
them from 16 peers only. [Sessions](../docs/internals/sessions.md#keepalives) has the rules.

| Option | Why not, or result |
| --- | --- |
| The observer sends `PING` every 2 s (not built) | Two packets and two wake-ups for each probe. 25 packets a second at 100 us are already 0.25% |
| A frame that announces each change between busy and idle (not built) | One more frame for each sporadic message. The receiver knows from its own state that the sender waits |
| Both sides send every 2 s while either has work (not built) | The sender of a reply would send a keepalive just before the lazy ack arrives |
| Starting `session_timeout` from the last frame (not built) | An outage of 290 s could then reset a session |
| One-way keepalives that the observer requests, with `PING` only when a frame is overdue (chosen) | See below |

The `PING` makes the two sides' rules independent: a sender whose replay is paced waits for a peer that does not know it, and only
causes a probe. Sessions that were connected together would send their keepalives in one burst every 20 s, so the first one after any
other record comes at a random time. It is a full `KEEPALIVE`, because an `IDLE` would stay unread until the interval ends.

Two values had been sums of ticks, and were wrong once a tick could be 20 s away: `silence` and `transmit_stall`. Both are now
differences to the loop's last tick, which follows the handling of a local pause. The first version of `transmit_stall` restarted at each
reconnect, and the simulator's test with a wrong MTU found it.

The simulator's bound of 10 s for a working connection now starts when a session has a message, is observed, or has been silent for 20 s.
Half of the seeds send their last messages into idle connections that are dead.

With the probe, no connection timed out when the mutation `no_idle_keepalive` removed all keepalives, so the simulator now also requires
that an idle cluster sends no `PING`.

201 daemons with 200 sessions each, on 8 cores of an idle 32-core machine without steal time; `--idle-time 20`, one run each. The share
of a core includes the load daemon's own sampling:

| | With monitors | Without |
| --- | --- | --- |
| 0.2.0 | 0.28% | 0.24% |
| Deadlines, and every session at 2 s | 0.30% | |
| Also idle sessions at 20 s, and 16 observed | 0.16% | 0.083% |

So deadlines gain nothing by themselves, because a session at 2 s is due at three ticks of seven. By the intervals, a daemon sends 9.1 keepalives
a second to its observers and 9.3 on its other sessions. The target of 0.1% is met only without monitors. The difference is the observers' keepalives
and the status of each second, with its pass over all sessions. The profile is flat: wake-ups have 10%, and no other function has over 4%.
The deadline queue's tree and the peer table's have 6% together.

## What remains

Shrinking a message's footprint ([cache-misses.md](cache-misses.md)), with the deadlines in an array, saved 5.6% of an idle daemon, with both versions in one
cluster. The target of 0.1% needs 38%. By `strace`, a daemon does this in each second:

| Thread | Wake-ups | System calls |
| --- | --- | --- |
| The application's loop | 4 ticks, 1 for maintenance, and up to 10 first keepalives in the 20 s after traffic | 17 `send`, 29 `recv` |
| The monitor loop | 4 ticks, 1 for maintenance, a status and its answer | 2 address probes of 12 calls each |
| Its standby thread | 1 | |

In a profile from 27 s after the start, on a busy machine, the kernel has 57%, spread over sockets that are in no cache. The status's pass over all sessions has about 10%.
Two things were not built. Ticking only when a deadline is due would save about five wake-ups a second, but the ticks are also what detects a local pause.
Sending the first keepalive as an `IDLE` would understate a peer's silence by up to 18 s. The rest is the packets that the failure detector asks for.

## Fewer wake-ups in a cold start on one core

A daemon with 10 peers woke 21 times a second, and 700 of them share the core. One run each, on separate cores of an idle machine; runs differ by about 10%.
Cells are ms of CPU time for each session. None had a false mark-down.

| Variant | 120 daemons, 40 peers | 400, 20 | 700, 10 |
| --- | --- | --- | --- |
| Unchanged, with the wait for a CPU logged | 4.7 | 9.1 | 19.5 |
| No routine address probes | 4.3 | 8.1 | 14.4 |
| Routine probes postponed by 100 times the wait for a CPU | 4.2 | 8.7 | 15.7 |
| Early ticks, a stopped standby timer, and maintenance every 5 s | 5.3 | 8.8 | 15.5 |
| The last two rows together | 4.2 | 7.0 | 14.3 |

Kept: a nearly idle loop ticks up to half an interval early when it is awake anyway, and a status with its answer leaves the standby timer stopped.
Their gain by themselves was not measured. Postponed probes were not kept, because they would delay the detection of faults on a busy host, and
slower maintenance would delay the release of memory. No variant makes the cost flat.

## Idle clients

A daemon with 18,000 idle clients used 0.26 cores, because a client's session kept the interval of 2 s. The reason was a failure in one direction: the server notices it and cannot dial,
and the client still hears the server's next keepalive. With the long interval alone, the reconnect would take up to 13.5 s.

| Option | Result |
| --- | --- |
| The client sends `PING` every 6 s | Each one wakes the server |
| The server sends a keepalive only after it has heard the client | Its messages hide the failure just as well |
| The client checks after 3 s that TCP has delivered what it wrote (chosen) | Two system calls for each keepalive, at the client |

The daemon now uses 0.104 cores, in one run beside a profiler, against a target of 0.09. A quarter of that is the status's pass over all sessions.
A daemon with 200 peers is unchanged: 0.22% of a core and 107 packets a second, against 0.21% and 106 on release 0.4.0. Its loop has 47% of that, the agent 39%, and answers to address probes 12%.

Behind a proxy that acknowledges and discards one direction, the client reconnects only when the server's close reaches it, after about 10 s.
A monitor's sessions keep 2 s, because their clients change to another monitor when the connection times out.

## The status pass and TCP's counters

In [one cluster with both versions](message-cost.md#method), an idle daemon with 200 peers had come to use 5.5% more than on release 0.4.0. It now uses 2.0% less (standard error 0.6%): 0.22% of a core.
Three changes gained 7% together. They were not measured separately, so the shares are those of the profile before them.

| Change | Share before |
| --- | --- |
| An idle peer's keepalive takes 1.6 s of its 2 s, so each counted as late and sampled TCP's counters. Now only a session with data in flight does, or one without any sample | 3.9% |
| A pass over all links also prefetches the next session | 6% for the status, and a part of the ticks' 19% |
| The status finds a peer's history through a pointer, and not twice by name | A part of 5% |

The status also builds no entry for a client without work. A daemon with 18,000 idle clients uses 0.077 cores in one run of 20 s, against 0.104 before and a target of 0.09. The status now has 0.009 of that.

The target of half of 0.4.0's time with 200 peers is **missed**. The kernel alone has 49%, for 41 keepalives in each direction, three address probes and 14 wake-ups a second. The ticks with their packets have about 45%
of the profile, the address probes 22%, and the status pass had 14%. Halving that needs fewer packets. But the idle interval of 6 s is what lets a dead connection be replaced within P3's 10 s, and the rate of address probes bounds
the detection of a wrong address, so neither was changed.

[sparse-sessions.md](sparse-sessions.md) continues this.
