# A reconnect with data in its first flight

## Problem

In 0.1.0 a reconnect ran a resumed TLS handshake, and then the session handshake. It took about 1,000 us of CPU time with cold caches,
without TCP, and delayed a waiting message by 36 to 44 ms in a storm. Its keys could be used twice, and were never erased.

## Both designs

`seqlink-handshake-benchmark` times a TCP connect on loopback, the handshake, 256 bytes each way and the close, both ends summed. The
figures are microseconds, the median of three runs on an idle 32-vCPU guest, with the worst run in parentheses. "Cold" overwrites
that much memory before each step; 16 MiB leaves part of the last-level cache intact.

| Design | Warm | Cold, 16 MiB | Cold, 128 MiB |
| --- | --- | --- | --- |
| Certificates | 1,277 (1,442) | 1,614 (2,147) | 1,960 (2,563) |
| (a) TLS 1.3 with a pre-shared key and early data | 433 (436) | 538 (564) | 1,005 (1,165) |
| (b) HKDF from a ratcheted secret (chosen) | 81 (81) | 121 (122) | 320 (364) |
| Roofline: TCP alone | 63 (63) | 97 (104) | 231 (273) |

Design (b) meets the target of 200 us by the method of 0.1.0, which overwrites 16 MiB. With 128 MiB, TCP alone exceeds it. Design (a)
generates an unused key share, and needs a third flight. It stays in `benchmarks/transport/`.

A replacement in a running cluster costs more than the benchmark shows: 400 us by the profile and 750 us by the daemons' CPU times (201
nearly idle daemons on 8 vCPUs, one run). That includes the session handshake and the close of the old connection. Two thirds are in the
kernel, where wake-ups and context switches are the largest part. HKDF is 3%.

[transport-security.md](../docs/reference/transport-security.md) has the protocol. The reasons for its details:

| Detail | Reason |
| --- | --- |
| One chain for each dial direction | Crossing dials need no agreement, and a request cannot be reflected |
| The index is in the request | A lost flight costs one step of the chain, not certificates |
| A request key that is not ratcheted | A forged index is refused before any step is computed |
| The reply carries the acceptor's own next index | Otherwise a withheld flight stays valid, and its key unerased, after a dial in the other direction |
| Connections are renewed after 6 to 7 days | In 0.1.0 the secrets of older connections expired silently, so their next storm needed certificates |
| Nettle for HKDF | It has no global state, so it works after OpenSSL's cleanup at exit. OpenSSL's HKDF was not measured |

## Review by a second reader

The review found no reuse of a key or nonce, and no flaw in replay, reflection or erasure. Its findings:

| Finding | Outcome |
| --- | --- |
| A certificate holder could cause 16,384 chain steps under the process's mutex | The limit is 2,048 |
| Crossing dials might refuse each other repeatedly | The loser is closed without a reply; `CrossingReconnectsNeverNeedCertificates` |
| In CRC mode, a first flight to a wrong address was plain text | Record 0 is always encrypted |
| The maximum age used a clock that stops in a suspend | It uses the wall clock |
| A resumed dial is handed over before the peer has answered | The session counts only the answer |
| Refusals are not authenticated, and a reader of memory can impersonate either side | Documented |

## The storm

The load of `storm-rebind` on 32 vCPUs, with six faults 2 s apart. Each row is two runs, and gives the range of the replication
stream's p99 in the fault seconds. The daemons use 23 cores. Quiet seconds had 2 to 7 ms, and the host took 2 to 11% of the CPU time.

| Code | `rebind`, ms | `rebind_reset`, ms | Recovery, ms |
| --- | --- | --- | --- |
| Design (b) under the session layer of 0.1.0 | 24-38 | 38-69 | 219-278 |
| With the new session layer | 19-38 | 37-75 | 190-283 |

The targets are 10 ms and 150 ms. A fault's 3,900 replacements need 2 to 3 CPU-s, which saturates the machine for the whole recovery.
So both targets cannot hold at this load: either the machine is saturated, or the replacements take longer.

**Pacing.** After a rebind the old connections still work, so their replacements can wait. Eight machines of 8 vCPUs ran 201 daemons at
6 cores, with two `rebind` faults of 5 daemons in each run. Medians of the 16 faults:

| Interval between dials without a message | p99 in the fault second, ms | Recovery, ms |
| --- | --- | --- |
| None | 50 | 308 |
| 0.25 to 0.5 ms | 29 | 386 |
| 0.25 to 4 ms, at 8 times the connector's lateness (chosen) | 21 | 845 |
| 4 ms | 22 | 942 |

The wait of writes is the main number, and no message waits for this recovery, so the pacer is on. It also slowed an idle machine to 300
ms, because waking an idle vCPU counted as lateness. The first 200 us no longer count; that change was not measured by itself. An
earlier run with a fixed 0.3 ms on 32 vCPUs was lost to a busy host.

Pacing exposed a bug: a session reset cancelled the pending replacement, so `rebind_reset` made a third of its handshakes without the
pacer, and 5% with it. The `rebind_reset` figure of the new session layer above is from before its fix.

**Piggybacked ACKs.** With `TCP_QUICKACK` off on new sockets, a run that starts and ends 210 sessions sent 3,686 segments instead of
5,191. That is one run each, and the first also had more redials. The gain in time was not measured.

**Not built: dialing and accepting on the event loop.** It would save one wake-up on each side, but would put about 100 us of system
calls for each connection on the thread that limits the busiest daemon. The connector writes the first flight and the reply itself, and
`TCP_DEFER_ACCEPT` wakes it once for each connection.
