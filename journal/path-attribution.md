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

What remains undecidable: if hosts A and B fail toward C and not toward each other, the matrix is that of a fault of C. The simulator's
oracle counts C as faulty then.

Wrong guesses:

| Guess | What happened |
| --- | --- |
| A daemon's own reports of silence can count against it | A host whose dials are rejected marked itself down |
| One address probe a second is enough | All observers went through the names in the same order, and the last address waited 16 s (seed 1189). Each is now probed every 8 s |
| The daemon can clear its own `stalled` flag | The cluster was healthy for a moment between a handler stall and a network stall (seed 1609). The leader now sets both |
| A stall ends when no path is bad | A failed probe is withdrawn when the session falls silent, 3 s before the silence is reported (seed 6548) |
| A status right after a reconnect to the monitor disproves a crash | The monitor takes messages within 100 ms of a close for that connection's last ones. It is sent after 200 ms |
| The smaller side of a firewall is the faulty one | With more new hosts than old ones, that blames the old ones. An address that any host reaches is now never blamed |

Not built: a probe that checks the name at an address. It needs a certificate handshake, about 1 ms against a TCP connect's 0.05.

## Speed of crash detection

| Change | Wait that it removes, by construction |
| --- | --- |
| The monitor runs the map service after each batch of input, not only at its tick | Up to 10 ms at each of three steps |
| A refused dial amends the last measurement, instead of listing all sessions. Refusals merge over 10 ms, not 50 | Up to 40 ms |
| Refusals from 5 hosts suffice, not from a third of the peers | The redials of idle sessions, now spread over 2 s |
| A burst of six epochs, 10 ms apart, not three, 40 ms apart | Up to 30 ms for the last of several crashes |

None was timed by itself, and **the target of 100 ms is missed.** On a virtual machine with 32 cores, `crash` has a `detection_ms` of
164 to 187 (3 seeds, 2 faults each, no false mark-down); 0.2.0 had about 200. One killed daemon of six is down after 30 ms.
Three traced runs of its first fault, in which 20 daemons are killed together, took 113, 155 and 230 ms:

| Step | Time |
| --- | --- |
| From the kill to the first refusal, by subtraction | 10 to 40 ms |
| Until the last killed process refuses dials | 60 to 90 ms more |
| From there to the last proposal, which waits for the previous commit | 25 to 55 ms |
| A commit during the crash | 5 to 53 ms |
| From the commit to the slowest peer's handler | 10 to 30 ms |

So about half of the time passes before the last process has closed its sockets. Why that takes so long was not found; the host also
withheld 14 to 47% as much CPU time as the runs used. Not tried: a mark-down on the monitor's closed connection alone, and several
proposals in flight.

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
