# One measurement and one decision for failure detection

## Problem

Release 0.2.0 had a rule for each reported case ([failure-evidence.md](failure-evidence.md)), and eleven further cases failed. They
were of three kinds: healthy daemons went down (a firewall that rejects new hosts, a switch that restarts, overload), stopped work
looked healthy (two hosts cut apart, a slow link, a dead client network), and crashes took 7 s (a reused port, one host of three
stopped). Its random simulation allowed only one host with a small MTU, because two marked the third down.

## The decision

Options marked "not built" were rejected by reasoning.

| Option | Result |
| --- | --- |
| A minimum vertex cover of the bad paths alone (not built) | Two faulty hosts whose paths to each other are idle have the same bad paths as their healthy common peer |
| Believe a reporter that reaches half of its peers (0.2.0) | With 16 sampled paths, the share is noise when the sides are nearly equal |
| A crown decomposition by bipartite matching (not built) | Exact, but the greedy cover fails only toward "ambiguous", and is 15 lines |
| **A greedy cover in which ties enter together; witnesses must show a good path of the same kind** | Chosen |

The good path is the safety argument: a host on which some traffic fails altogether has none, so it accuses nobody. Statuses therefore
carry a sample of good paths. Three more parts proved necessary, each shown by a mutation:

- **A third value, overdue.** Paths of one fault turn bad up to 2 s apart. Without it, the first bad path looks like the whole fault.
- **A hold time of 10 s for witnesses.** Paths of one outage also recover at different times. A new leader starts in the hold.
- **Two levels.** One faulty daemon on each of three hosts is a triangle among hosts, and three stars among daemons.

Wrong guesses:

| Guess | What happened |
| --- | --- |
| A daemon's own reports of silence can count against it | A host whose dials are rejected marked itself down |
| One address probe a second is enough | All observers went through the names in the same order, and the last address waited 16 s (seed 1189). Each is now probed every 8 s |
| The daemon can clear its own `stalled` flag | The cluster was healthy for a moment between a handler stall and a network stall (seed 1609). The leader now sets both |
| A stall ends when no path is bad | A failed probe is withdrawn when the session falls silent, 3 s before the silence is reported (seed 6548) |
| A status right after a reconnect to the monitor disproves a crash | The monitor takes messages within 100 ms of a close for that connection's last ones. It is sent after 200 ms |
| The smaller side of a firewall is the faulty one | With more new hosts than old ones, that blames the old ones. An address that any host reaches is now never blamed |

## The oracle

The simulator first suspended its 15 s bound during any fault of a monitor, and excused `crash` and `silence` verdicts there. A cut
of one machine counted as both a monitor fault and a network fault, so the second excuse covered more than its comment said.
Now no daemon may go down without a recent fault injected at it or its host, and the bound restarts only while the cluster is
unhealthy: without a quorum, or with an unheard daemon. These were bugs, not undecidable cases:

| Case | Cause | Fix |
| --- | --- | --- |
| `crash` of a healthy daemon | It was unheard because of its monitor, and its peers' firewalls rejected their dials | A crash needs a connection that closed while its echoes were recent. The simulator had no timeout on the monitor's side, which also looked like a close |
| `silence` of every daemon without peers | An isolated leader took "it has no peers" as corroboration | Only with a closed connection |
| Stopped work looked healthy | Both ends were cut from the monitors too | An unheard daemon makes `seqlink status` unhealthy. A `stalled` flag (not built) would put 10,000 records into an epoch at each restart of the monitors |
| Seeds 13845, 23649, 23986 | The leader's packets were dropped. Statuses arrived for 6 s, without their reports | A daemon with only late statuses counts as unheard for health and for isolation |
| Seed 2515 | Silence from before the leader's pause | No such verdict for 2.5 s after a pause |

Seed 228242 was a fault of the oracle. A leader repeated, after a pause of 54 s, a proposal that was right when it was made. Its first
copy could have committed as late, which no detector can prevent, so the oracle takes the time of the first proposal.

Seeds 315522 and 332478, 2 of 88,000, missed the 15 s bound. New connections to a daemon fail, while its sessions work. A probe round
(8 s), the probe (2 s) and the hysteresis (2.5 s) leave little slack, and a second fault then discarded the failed probe. Now a failed path
stays overdue after a rebind, and the hysteresis runs on while a path is overdue. Not built: a shorter round, which costs idle CPU time, and
a stall at the first failed probe, which would add an epoch to each power loss.

Seeds 1 to 600,000 had five false mark-downs:

| Seeds | Cause | Result |
| --- | --- | --- |
| 159462, 390705, 493327 | After the leader's isolation, the first daemon that returned was one with bad paths, and its report corroborated the silence of the others | A report corroborates only after its sender has been heard for `peer_query_timeout_s` |
| 240731 | One of two hosts is cut from the monitors for 12.7 s, and the other from its peers. After a power loss the monitors would get the same messages, and the mark-down would be due in 10 s | Undecidable. The oracle accepts it as `silence` or `peer_reports`, but only if no monitor answered the daemon. Aborted connections alone used to excuse both for 10 s |
| 80740 | A daemon's connections are aborted, the only other host's dials are rejected, and 120 ms later the leader is cut off, so nothing can contradict the `crash` | Each witness must report the refusal again, at least 500 ms after the close |

The monitors' commit times come from the generator that also draws the faults, so a seed's later faults change with the detector. Only the scripted cases are regression tests.

| The repeated refusal of seed 80740 | Result |
| --- | --- |
| The witness's next periodic status | Misses the 1 s for a crash |
| An urgent status after 800 ms | Up to 12 more messages between monitors for one crash that 29 peers report |
| **An ordinary status after 650 ms, if the peer is still up** | Chosen. The leader evaluates it at once if a verdict waits for it. A crash with enough witnesses for an immediate verdict waits for nothing |

A witness of release 0.2.0 repeats only with its periodic status, and so does one whose refusal precedes the close by over 150 ms.

**Open:** while the listeners of several peers accept a name query and never answer, a probe fails after 8 s, so the stall can take about 20 s.
The simulator has no such fault. Without the longer timeout, a cold start of 400 daemons on one core never ended. Giving it only to
queries of several hosts was tried and removed: on a busy machine, that cold start took 40, 47 and 89 CPU-s and once did not end in 130 s,
against 40, 42 and 47.

Also tried and removed: a probe that has run for 5 s makes its path slow, which stalls it without a query or a further probe. With such a fault added, the simulator then met
the 15 s, and missed it without. But cold starts of 400 daemons of 20 peers, each on one core of a busy machine, got worse, probably because each stall costs an epoch:

| 9 runs each | Ended without a violation, CPU-s | Ended with a reconnect over 10 s | Not ended in 140 s |
| --- | --- | --- | --- |
| Without | 8 runs: 34 to 65 | 0 | 1 |
| With | 2 runs: 40, 42 | 3 runs: 74 to 96 CPU-s | 4 |

Not built: the leader lists such paths as it lists unheard daemons, which makes the cluster unhealthy without an epoch.

The cost: a crash whose close no serving monitor sees takes 7 s, not 4. A paused majority of daemons without peers is unhealthy
at once, but down only at `isolated_leader_timeout_s`.

The oracle counts a daemon as faulty in three cases in which it has done nothing wrong. In each, a second run gives the monitors the same
messages, and requires the mark-down. A detector sees only those messages, so none can tell the runs apart.

| This run | The run with the same messages |
| --- | --- |
| Hosts A and B fail toward C, and not toward all hosts | C fails toward A and B. One host is the smaller explanation |
| Its host is cut from the monitors, and no peer that they answer has a connection to it | It has lost power |
| Its connections are closed, it reaches no monitor, and its peers' dials are rejected | It has crashed |

The last two are injected at that host, so the design would allow them without any condition. [The limits of the detector](limits-of-the-detector.md) has
the checks as they are now.

## Wrong addresses

A TCP connect took any listener for the daemon. A certificate handshake would check the name for about 1 ms, twice a second. The
probe instead sends one line, which the connector answers without cryptography: two more system calls on each side. It detects
mistakes, not attackers. A connect between machines does not end inside its system call, so the query costs one timer wake-up a second.
The acceptor cannot speak first, because a slow dialer would take its line for a handshake.

With one other host, a failed probe has two explanations of equal size: the address, or that host's firewall.

| Option | Result |
| --- | --- |
| The daemon probes its own address (not built) | Passes for a local address that has no route, and fails for a NAT without hairpinning |
| The monitors probe it (not built) | They may be on another network, and would need a control probe too |
| **The peer also probes the IP that the daemon's connection comes from** | Chosen. An answer there excludes the firewall. Another name at the address needs no control |

A success at the source IP must precede a failure of the address, or the end of an outage could lie between them. These probes
first counted against the 16 of an interval, and delayed the end of a stall to 10 s (seed 146333). Two hosts stay `stalled` if the
address only times out and the daemon never dials, or if its own firewall drops the dials.

## The leader at 10,000 daemons

`seqlink-detector-benchmark` runs the leader's map service and 10,000 `PeerObserver`s with 200 peers each, on virtual time. Single runs on a
loaded machine, with cold caches, in ms of the leader's CPU time a second: statuses; evaluations. Each row includes those above it.

| | Idle | Power loss of 5% of the hosts | Longest call, ms |
| --- | --- | --- | --- |
| Before | 429; 47 | 637; 315 | 152 |
| Good paths as 8-byte hashes, one lookup for each, no sort; the graph in one array | 80; 32 | 106; 126 | 85 |
| Good paths enter the graph only for daemons that may be blamed | 57; 11 | 91; 80 | 44 |
| A flat table for the lookups, beside a run of the row above (62; 13 and 137; 106) | 56; 18 | 104; 109 | 49 |

No run had a false mark-down. Each heartbeat also carried up to 1,000 queried names, which is 140 MB/s after a restart of the
monitors, by arithmetic. A daemon now gets those that its peer filter admits, about 3%.

## Speed of crash detection

| Change | Wait that it removes, by construction |
| --- | --- |
| The monitor runs the map service after each batch of input, not only at its tick | Up to 10 ms at each of three steps |
| A refused dial amends the last measurement, instead of listing all sessions. Refusals merge over 10 ms, not 50 | Up to 40 ms |
| Refusals from 5 hosts suffice, not from a third of the peers | The redials of idle sessions, now spread over 2 s |
| A burst of six epochs, 10 ms apart, not three, 40 ms apart | Up to 30 ms for the last of several crashes |

None was timed by itself, and detection still took 111 to 140 ms. A trace showed that most of it passed before the killed processes
refused a dial. A profile of their exit explained that: unmapping takes 2 to 3 ms and closing 120 sockets 3 ms, but each close wakes a peer,
which preempts the dying thread for up to 70 ms. Linux releases files from the highest descriptor down, so the listener and the monitor
connection closed last. Until then, redials were accepted.

| Change | Effect |
| --- | --- |
| The listener and the monitor connection get descriptors near 4,096 (`transport/exit_order.h`) | The leader sees the close after 3 to 26 ms. It was 6 to 97 ms, on a smaller and busier cluster |
| A crash verdict ignores the interval between epochs; urgent evaluations are 10 us a daemon apart, not 20 | By construction, up to 10 ms and a tick, or 40 ms after a burst |

Both together, on an idle machine with 32 cores: `failover` with its faults 7 s apart, 400 daemons, three seeds, old and new alternately.
`detection_ms` fell from 111-140 to **61-84**, with no false mark-down. The commits also differ in other changes. One run with tracing took 102 and 120 ms:

| Step, for most of 20 killed daemons | Ends at, ms |
| --- | --- |
| The leader sees the close | 3 to 26 |
| It has the fifth refusal | 13 to 63 |
| The commit, of which the slowest took 28 ms | 17 to 77 |
| The peers have the update | 20 to 91 |

What remains is mostly waiting for a CPU, because all daemons share the machine. Not tried: asking peers to probe at once when a monitor
sees a close, and several proposals in flight. Rejected: a mark-down on the close alone, which a dropped connection also causes.

A map change goes at once only to the daemons that may wait for it. The first rule, "it concerns a peer", woke every daemon in a storm,
because each has a peer among 5% of them.

## Overload

A daemon whose status timer or event loop was late three times in 15 s says so. Silence then needs 60 s on its host, or everywhere if a
quarter of the daemons say so. A cold start of 700 daemons on one core had no mark-down in 450 s (0.2.0: up to 675 in a whole cold
start). The run was stopped there, at 17,474 of 70,000 sessions.

## Recovery from heavy loss

30 daemons on 10 hosts, 45% loss each way for 60 s. In 4 of 15 runs, one session's messages still waited 12 to 30 s afterward.
`ss` showed BBR pacing that connection at 30 kbit/s, with a round trip of 4 to 16 ms and no loss: it had taken the loss for a policer.
The connection was never silent, so nothing replaced it. It is now replaced when its oldest message is 3 s old and the kernel's
figures show this state (`transport/send_rate.h`). Then 18 of 18 runs drained, in 4.2 to 6.0 s, with no mark-down.

Replacing every connection with an old message (not built) would restart slow start on each slow link. A rate below one segment for each
round trip is not enough either, because a thousand connections on one full link have that too.
