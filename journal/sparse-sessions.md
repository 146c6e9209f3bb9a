# Idle daemons and sparse sessions

## Problem

In `storm-full`, a typical daemon has 60 messages a second over 200 sessions, so most calls are alone on their session. The machine had 370,000 context switches
for 300,000 messages. The targets were half of an idle daemon's CPU time, and a share of a fifth less for each message, with the same detection times.
[idle-cost.md](idle-cost.md) has the earlier work.

## What a daemon did

201 daemons with 200 sessions each and 5 monitors, on 4 cores of a shared machine (Intel). The load is the `replication` stream of `storm-full` without its skew between daemons.
The counts are from `schedstat`, `/proc/net/snmp` and `strace`, for one second of one daemon of d116c132.

| Thread | CPU when idle, us | Its work when idle | Added by 60 messages in each direction |
| --- | ---: | --- | --- |
| The application's loop | 1,195 | 4.7 wake-ups; 41 `send` of an `IDLE`, and a little under twice as many `recv` | A wake-up for each lazy ack, and for each first keepalive after traffic. An empty `recv` and two samples of TCP's counters before many acks |
| The monitor loop | 1,024 | 7 wake-ups, of which the status and its answer need 2; the pass over all sessions; 3.2 address probes of 13 system calls | A second pass, for the response times |
| The connector | 299 | 3.2 wake-ups of 10 system calls, to answer probes | |
| Packets | | 107: 82 for keepalives with their ACKs, and about 22 for probes | 109 more |

## Changes

| Change | What it removes, for each second |
| --- | --- |
| The first keepalive after traffic is an `IDLE` at the end of the interval. It had been a `KEEPALIVE` at a random time, to prevent bursts. Now only the keepalives of an actual burst are spread | Under load, all but one of the wake-ups for keepalives: the loop ran 99 times instead of 108 |
| A tick reads one tick early only if the previous arrival time is unknown, and not for a wait that has been answered | Half of the empty reads for keepalives. A link of the simulator has at most 46 ticks in 100 s, and its test allowed 66 |
| The lazy ack for a reply leaves one tick earlier, before its peer looks for it | 6.6 empty reads and 12.8 system calls for TCP's counters |
| That ack is the one-byte `SHORT_ACK`, which wakes no reader | 9 wake-ups |
| `SessionSampler` keeps the status of an idle session, and the observer's peers are in an array | The monitor loop's share of the idle profile in user space went from 17.4% to 13.9% |
| Only impaired or probed peers have their round-trip time read, and a late probe looks up one session | 400 system calls for each status, and again for each late probe, while any path is bad. That was 2.5% of the machine in a restart |
| The monitor loop skips ticks while no link is due. Maintenance and the monitor fallback wait for the loop's next wake-up | 4.7 wake-ups of the monitor loop, and 0.7 of the other. The monitor loop's time fell from 3.0 to 2.4 times the connector's |

Separate runs on this machine differ by more than one change gains, so the table has counts. For the total, both versions ran at the same time on the same cores, as two clusters.
The new one includes the other changes of that day, of which the cheaper wake-up and the probe timers matter under load.

| Seed | Idle, us/s | Idle, runs of a thread/s | Load, us/s | Load, runs/s | Load, packets/s |
| --- | --- | --- | --- | --- | --- |
| 11 | 2,656 to 2,121 (-20%) | 15.0 to 9.5 | 9,630 to 8,178 (-15%) | 98 to 70 | 217 to 209 |
| 12 | 3,019 to 2,345 (-22%) | 15.2 to 9.7 | 9,743 to 8,103 (-17%) | 95 to 66 | 217 to 207 |
| 13 | 2,516 to 1,955 (-22%) | 14.7 to 9.5 | 8,968 to 7,498 (-16%) | 116 to 83 | 216 to 207 |

With 40 nearly idle daemons and three seeds, a cut-off host was down after 5.58 to 5.72 s, against 5.78 to 5.94 s before. A paused daemon was down after 5.38 to 5.58 s, against 5.16 to 5.59 s.

The last changes were too small to measure: the response times skip idle sessions, a tick prefetches the next link's connection, and the connector's timer stays across probes.

### The silent lazy ack

| Option | Result |
| --- | --- |
| Raise `SO_RCVLOWAT` above an `ACK` with its `KEEPALIVE`, and pad all other records (not built) | Handshakes, closes and tiny messages would all need the padding, and a record without it would stay unread for seconds |
| One byte with the low bits of a sequence number (not built) | Ambiguous while many messages cross it, and the error would confirm a message that has not arrived |
| One byte that also returns the messages' credit (not built) | Both sides would have to agree on costs with padding and selective acks |
| Let the ack wait for the idle keepalive (not built) | Saves two packets, but a confirmation would take 6 s instead of the documented 2 s |
| One byte that counts from the previous ack, without credit (chosen) | A disagreement about that ack could only confirm too little. The sender lacks up to a sixteenth of its credit until the next record |

The sender may not have read the byte when it calls `flush`, so an `ACK_REQUEST` is still answered. The session simulator had delivered every `IDLE` at once.
It now leaves a record of one byte unread, as a real host does.

### What failed

- The first version withheld credit that was borrowed. Such memory returns only after its grant, so an idle account kept 256 bytes. Seed 11976 found it before it landed.
- It also ended no probe's wait: [bug 800](bug-800-short-ack-starves-probes.md).
- The earlier ack at first applied to every message. On a session that had been quiet, it then preempted the reply that would have carried it.
- Allowing one keepalive more than three times the average in a tick left bursts among 15 daemons.
- Listing only the changed sessions was considered in place of the sampler. The observer also needs unchanged ones, for reports of confirmations and for the leader's queries.

## What stands in the way

The target of half is **missed**: an idle daemon takes about 78% of its earlier time, and sends as many packets. In a profile of the result:

| Part | Share |
| --- | ---: |
| `send` and `recv` of 41 keepalives, which on loopback include the peer's TCP input and its ACK | 29% |
| The system calls of 3.2 address probes, on both sides, with those of the status | 23% |
| The ticks in user space | 17% |
| The status and the probes in user space | 21% |
| Wake-ups, timers and the rest | 10% |

The first two rows are 41% of the earlier time. So half would leave 9% for the last three rows, which have 37%. Only fewer packets can reach it, and each way to send fewer detects something later:

| Option (not built) | Estimated gain when idle | What it costs |
| --- | ---: | --- |
| The two sides take turns with keepalives, and check that TCP has acknowledged theirs | 13% | A paused peer, or a proxy that discards one direction, shows after 12 s instead of 6 s on a session that is not observed |
| An idle interval of 7.5 s, and a dial without a random delay | 6% | The same after 1.5 s more, and no margin within P3's 10 s |
| Each observed address is probed every 16 s, and a neighbor's failure starts the leader's query | 8% | An address that fails for one host only shows after up to 16 s instead of 8 s |
| Answering a keepalive before TCP's delayed ACK | None | That ACK waits 40 ms, so the answer needs a wake-up of its own, which costs more than the ACK |
