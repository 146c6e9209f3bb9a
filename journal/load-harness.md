# The load harness

The harness must cost little per message, because its cost is in every figure. It must also run 2,400 daemons on one
machine, and on many machines that exchange no commands. The options below were compared by reasoning unless a number is
given.

## Control: shared state instead of commands

A socket to each daemon would need a queue for paused daemons and a replay for restarted ones. The orchestrator instead
stores state in a memory-mapped file and sends SIGUSR1, and a daemon acts on what differs from what it last saw. The same
file gives the generator each peer's fault state for the healthy percentiles, with no message. A machine that rejoins a
run replays the earlier faults into the file, and so knows every daemon's current port.

## Peer graph

A uniformly random regular graph must be built whole: 240,000 edges in each of 2,400 daemons. A circulant graph with
random offsets over a random permutation gives one daemon its peers in O(daemons). It is less random (neighbors of
neighbors overlap more), which no workload depends on.

## Replies under backpressure

Pausing delivery, or keeping the delivery token, until a reply fits bounds memory exactly. But replies share the stream
with requests, so two daemons that flood each other could each wait for the other. A waiting reply is instead a 32-byte
record, and its request is confirmed.

## Samples

With samples on the whole second, every daemon would wake at once, and the harness would cause the worst latency of each
second. They are spread over 100 ms, except at the two ends of the measured interval.

## Ending a run on many machines

One machine ends a run with two barriers: all operations ended, then all messages confirmed. Many machines have no
barrier. An end marker on each session was rejected, because its own confirmation has the same problem and a dead peer
never sends it. They wait for the whole drain time instead, and treat resets from one second before the close as final.

## Rollback images

Copying a 512 MiB store under SIGSTOP would stop every monitor long enough to start an election that the workload did not
ask for. Table files are immutable, so they are hard-linked, and only the rest is copied.

## 2,400 daemons on 32 cores

Both attempts at `storm-full` shared the machine with compilers, and neither produced a report.

1. All daemons started at once: connections stopped at 75,000 of 240,000 sessions, after 370,000 dials and 111,000 listen
   overflows. The likely cause, not confirmed, is that a monitor with one daemon's share of the CPU spends it on
   connections whose dialer has already timed out. It was the dials among the daemons too; see [dial-congestion.md](dial-congestion.md).
2. At most 64 daemons connecting at a time: all sessions were up after 109.5 s (a first handshake costs about 3.6 ms of CPU,
   estimated from 20,100 sessions in 2.3 s). The load then held 36,000 of the 76,000 operations/s offered, the monitors
   answered neither mark-down within 10 s, and the run was interrupted.

After the second attempt the daemons' nice value was raised by 15. Its effect at this size is not measured.
[full-size.md](full-size.md) has the later runs.

## Failover, backlog and upgrades

- **Failover.** A request moves to the next peer in turn that is up and has not had it. Drawing from the stream's skew again would send a
  crashed peer's load to the busiest one. A late reply of the first peer is ignored.
- **Backlog.** The queue for each peer held one second of the source's whole load, so 59 peers held 59 s, and `client-write-4m` at three times
  its rate never drained. A bound on the source's total would let one paused peer refuse the writes to healthy ones. So a client's write
  is refused by its age, 0.5 s. `admitted_p99_ms` includes that wait, which makes it stricter than a time from acceptance.
- **Samples** are spread over 950 ms. Comparisons give 0.2.0 the same harness.
- **Upgrade.** A new fault kind would have been refused by the old daemons, which parse the workload file too. `--upgrade-from` therefore adds
  the restarts outside the file.
  At e0bcaef, seeds 11 to 13 had no violation, a slowest write of 70 to 88 ms, and a longest pause of monitor writes of 46 to 69 ms. The same seeds beside
  the sanitizer tests, which filled the machine, had no violation either, but waits of 1.5 to 2.3 s and 2 refused writes.
