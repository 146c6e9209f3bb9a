# Comparison transports

## Problem

A ratio against a badly configured alternative proves nothing. Each comparison transport runs under the same load
generator, stamps and checks as seqlink, and should be what that library's own experts would write.

## Choices

All three use one TCP connection for each pair, so that a reply carries the TCP ack of its request. All run handlers
and timers on one thread, and copy each received payload once. None encrypts, acks or replays.

| Transport | Configuration |
| --- | --- |
| `tcp` | epoll with nanosecond timeouts; one `recv` for each readable peer and one `sendmsg` for each peer with output in a loop iteration; large payloads received in place. |
| `zeromq` | One ROUTER socket for all peers, not a DEALER for each, which would double the connections and add a mailbox for each peer. One I/O thread. Up to 16 KiB is one copied part; a larger payload is a second part with no copy. |
| `grpc` | Generic asynchronous API with no serialization, one bidirectional stream for each pair, minimal filter stack, one completion queue for server and clients, payloads not copied on send, and all queued frames in one write. |

These follow from each library's design. The alternatives in the table were not built and timed.

## What failed, and what is left

- Raising ZeroMQ's 8 KiB batch sizes failed with `EINVAL`: the options need the draft API, which Debian's library lacks.
- gRPC rounds completion queue deadlines up to whole milliseconds. An open-loop operation can therefore start up to
  1 ms late, and that counts in its latency. A timer thread would avoid it at the cost of a thread handoff.
- The ZeroMQ and gRPC daemons let the kernel choose the source address, and `tcp` supports only IPv4.

## First measurement

`mesh` shortened to 4 s, 321,000 messages/s, one run each, on 32 cores shared with other work:

| Transport | CPU per message | p99 |
| --- | --- | --- |
| `tcp` | 57 us | 1.7 ms |
| `zeromq` | 84 us | 9.7 ms |

The gRPC run passed its checks, but other processes took most of the CPU, so its timing says nothing.
