# Measuring failover

## Problem

The report mixed the writes of a fault's targets with those of the survivors. A paused source's writes wait as long as its pause, so
`worst_second_p99_ms` could never show a faster failover. With 54 daemons and a partition of 10 s, it was 10,469 ms, and that of the survivors 5,637 ms.

## Where an operation's source is stored

Wrong guess: that the checker could take the source from the process that recorded the operation. A pack merges the latency records of
all processes, and the receiver records a one-way operation.

| Option | Result |
| --- | --- |
| Stop merging | A machine's pack has 12 times the latency records, and one-way operations stay wrong |
| Merge by the fault files in the directory | Only the client's machine records a mark-down |
| A source in each record, with one representative for the daemons of a machine that the same faults hit | Chosen. The seed determines the targets before the run |

Old packs therefore have no surviving figures. A baseline needs the new generator anyway, because `client_write` changed:
`scripts/build-baseline.sh` builds it against an old revision. Running the old `seqlink-load` under the new command would have lacked the labels and the `slow` fault.

## Definitions that could flatter a result

- A stream without a surviving source has null, not 0. With two `peak` sources, a zone holds both in about one seed of nine.
- `kill` has no duration or recovery, so its window was one second. It now lasts until the verdict.
- A p99 over a whole second dilutes a short stall. If 6% of the writes wait for a verdict after 300 ms, 1.8% of that second's writes are late, and
  the p99 is about 130 ms. Read it with `surviving_max_ms`.
- `false_mark_downs` excuses 10 s after any fault. For verdicts that would hide flapping, so after the recovery only each peer's first one is excused.
- After two zones lose their link, both are targets, and the third zone alone would show no stall. So the side with fewer verdicts counts as surviving.
  Release 0.4.0 marks neither down, and shows 20.9 s and refusals for a cut of 20 s.

## Power loss

SIGKILL behind a packet filter is not enough: the sockets outlive the process, and deliver their data and FIN once the filter goes. And the exits
would take CPU time from the survivors in the measured second. So the targets first get SIGSTOP and the filter. In the second half of the fault,
one at a time, their connections are aborted and they are killed.

## First figures

54 daemons of 36 peers and 12,000 messages/s on four shared cores, one run each. Waits are the survivors' worst-second p99 of the worse stream.

| Workload | Wait for each fault, ms | `unresponsive_ms` |
| --- | --- | --- |
| `silent` | 5,898; 5,593 | 5,889; 6,053 |
| `power-loss` | 5,859; 5,906 | 5,855; 6,084 |
| `power-loss-leader` | 5,906; 6,174 | 5,914; 6,190 |
| `zone-loss` | 6,442 | 6,674 |
| `zone-link` | 60,000 (2,574 refused) | Never |
| `slow` | 6.8; 30 | Never |
| `failover` | 25; 24 | 40; 53 |
