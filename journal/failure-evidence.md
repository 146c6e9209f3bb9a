# Failure evidence beyond silence

These are the rules of release 0.2.0. [path-attribution.md](path-attribution.md) describes what replaced them.

## Problem

Release 0.1.0 knew one kind of evidence: a session that is silent for 6 s. So a killed process stalled writes for 7 s. A
port that dropped packets above 1,500 bytes stayed `up`, because each reconnect's handshake reset the silence. A rack that
was cut from its peers changed state 10 times in 45 s, because its daemons recovered by reaching each other.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| When has a process crashed? | Its monitor saw the connection close, and a third of its peers, on 2 hosts, get `ECONNREFUSED` | Refusals alone: two hosts with a rejecting firewall mark a healthy daemon down (mutation `crash_without_monitor_view`) |
| Who decides a recovery? | The leader, once the reports fall below a quarter. Peers keep reporting a down daemon, and withdraw at once when it connects | The daemon alone. Without the rebind, a daemon behind a one-way cut still heard its peers and came back: 6 mark-downs instead of 4. Requiring a new connection or 3 more seconds of traffic fixed that case, but no other |
| Which end of a path without progress is faulty? | The one whose host has such paths to more hosts | The receiver: the faulty host reports all of its healthy peers. A share of the peers: only those that send large messages notice |
| How is an advertised address checked? | Peers probe it with a TCP connect, one probe a second for each daemon | Monitors, which may be on another network. Probes by daemons without a session, which need not be able to reach it |
| What if no side can be blamed? | Both show as `stalled`, so the status is unhealthy and no work moves | Leaving them `up` |
| How does a daemon notice monitors that lost epochs? | The leader proposes to retire a daemon that is ahead of it. The proposal applies only to the current epoch, so its commit is the proof | A timeout in the daemon: a leader that applies slowly would retire healthy daemons |

## What the simulator found

Each of these marked a healthy daemon down.

| Seed or scenario | Cause | Fix |
| --- | --- | --- |
| 692 and others | A probe result counted unless most probes had failed, and successes from before a fault counted too | A probe of another peer must succeed between two failures |
| 344 | Probes that failed during a restart outlived it | A new connection discards them |
| 6145 | A retired reporter kept its probe results for its next incarnation | A join discards them |
| 133 | After a cut heals, the peer is heard up to 2 s before its progress is | The attribution must hold for 4 s |
| A group cut off for 200 s | Recovered daemons reported the peers that they had not reconnected to yet | Silence counts from the reporter's own recovery |

Seed 602 is not fixed: with faulty ports on two of three hosts, the evidence equals that of a fault of the third.
Random runs therefore have one such host, and a scripted run has two of seven.

A daemon that is retired during a long cut used to boot at once, and was then `up` for 20 s. It now boots down.

## Measurements

On one virtual machine with 32 cores, new seeds, before the last two changes below. No run had an election or a false mark-down.

| Run | Detection | Healthy p99 of `replication`: quiet; crash second; restart second |
| --- | --- | --- |
| `crash`, 3 runs of 2 faults | 305-402 ms; the target is 300 | 2.5-4.6 ms; 94-130 ms; 52-80 ms |
| `crash-full`, 1 run, with 114 `slow_reconnect` violations | 2.9 s | 36 ms; 2.0 s; 1.3 s |

The `peak` stream's p99 was 130-327 ms in a crash second and 394-688 ms in a restart second. The likely cause is that
all daemons share the cores: a crash makes each of them dial, report and apply epochs at once. A profile of 10 crashes
among 160 daemons, on a loaded machine, was flat, with about two thirds of the extra CPU time in refused dials.

Two changes followed. A refused dial of a formerly connected peer skips the delays below 160 ms, and urgent reports merge
over 50 ms instead of 25. In one profile each, the dialing threads took 1.8 s before and 1.6 s after, from the crash to the
restart. That is a small gain, and its effect on latency was not measured. Not tried: no dials at all while the map shows
the peer as crashed.
