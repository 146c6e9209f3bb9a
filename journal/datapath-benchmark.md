# A benchmark of one busy daemon

## Problem

`seqlink bench` spends most of its CPU time in nearly idle peers, and its bare TCP has no encryption. So it cannot say how far one daemon is from the machine's limit.

## Choices

- **Bare TCP is generous.** It has the same cipher, but no acks, replay or allocations. It encrypts out of place, and each of its threads has its own peers.
  It uses the system's congestion control, as seqlink does. CUBIC received 4 MiB messages 17% faster than BBR, and sent them no faster.
- **ZeroMQ and gRPC** are the transports of `seqlink bench` ([comparison-transports.md](comparison-transports.md)), with one instance for each thread.
- **Every payload's CRC32C is checked.** That takes a third of the time of receiving 4 MiB, in every back end, and so brings the ratio closer to 1. `--check 0` shows the ratio without it.
- **Peers poll,** because on loopback a sender would pay for waking them. With `sched_yield` between polls, 200 threads gave their time slices to other programs: beside a
  compiler, the daemon used 0.1 of its core. Now one thread polls for all peers of a core, and hands over by a semaphore.
