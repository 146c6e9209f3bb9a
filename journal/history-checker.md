# A history that is small, cheap and independent of the library

## Problem

A full-size run delivers about 10^8 messages between 2,400 processes that can be killed at any instruction. The
record has to prove exactly-once, in-order delivery, fit in 200 KiB for a machine of 12 daemons, and not distort the
CPU figures. Machines' clocks can be stepped.

## Options

The first three were rejected by arithmetic and not built.

| Option | Result |
| --- | --- |
| One record for each message | At 16 bytes, one daemon at 40,000 messages/s fills the machine's budget in 0.2 s. |
| Counters in memory, written at exit or on a timer | SIGKILL loses deliveries that were already acked, which looks like loss. |
| Periodic checkpoints of both hash chains, compared offline | A killed sender has no checkpoint at the replica's position, and hashes do not compress. |
| **Runs of consecutive counters in a shared mapping; the sender's chain in every stamp** | Chosen. One 56-byte and one 40-byte record for a correct stream of any length. |

The replica computes its own chain from the bytes it received and compares it with the stamp's at every message. That
proves the prefix property even if the sender dies. A chain has 32 bits, because 64 would add 19 KiB of incompressible
bytes for each machine; after a divergence every later message is another chance to notice it.

Anomalies need no record type of their own. A gap, a repeat or a change of handle starts a new run, and the checker
classifies runs offline, where it also sees the receiver's earlier processes.

## Details that matter

- A sender can be killed between `send` and the store that records it. Its stream may therefore show one more
  delivery than acceptances, but only if the process has no clean exit.
- Process numbers come from `O_EXCL` file creation, not from incarnations or clocks, so P2 is checked against an order
  that the library does not supply.
- `ru_maxrss` includes the parent's memory from before `exec`, so the recorder reads `VmHWM`.
- A store into a sparse mapping on a full disk raises SIGBUS, so the file grows by `posix_fallocate`.
- Dense histograms would take 9 KiB for each second and traffic. Blocks of one power of two, created on first use, take
  160 bytes each, and a pack merges the daemons' blocks.

## Linearizability

A search (Wing and Gong) is exponential in the concurrent requests of one key. With no quorum, a hot key collects
hundreds of writes with unknown outcomes, which is the case that matters. The store reports a version with each
result, so the checker verifies that order as a witness, in O(n log n). A wrong version can only cause a false alarm,
never a false pass. `LinearizabilityTest.AgreesWithExhaustiveSearch` compares it with a search over all orders on 2,000
random histories.

The workload format has only reads and writes, so delete, compare-and-set and list are not covered here.

## Cost in release 0.1.0

Measured with `build/release/bin/seqlink-check-benchmark NEW_DIRECTORY` on one core of an AMD EPYC virtual machine, with warm caches.

| Measure | Result |
| --- | --- |
| Stamping, verifying and recording one message, both ends, 200 peers | 130 ns empty; 360 ns with 4 KiB |
| Checking 2,400 daemons with 240,000 sessions, each replaced once | 1 s |
| Pack of 12 daemons with 200 peers for 120 s, each connection replaced once (test `OneFleetMachinePacksIntoUnder200KiB`, synthetic) | 118 KiB |
