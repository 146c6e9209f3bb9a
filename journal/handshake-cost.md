# The CPU cost of a handshake

A cold start makes 240,000 handshakes with certificates, and a storm 24,000 resumed ones. At first they cost 3.6 ms and
about 1.7 ms of CPU each, both sides summed.

## Roofline

A mutual handshake needs four ECDSA verifications, two signatures and four X25519 operations: 0.45 ms with hot caches. In a
cold start every step runs on caches that another process has just used. There the elliptic-curve arithmetic is about a quarter of
the TLS time, and the rest is spread over hundreds of OpenSSL functions, none above 1%. The whole session costs 3 to 4 ms, so
240,000 take 23 to 30 s of 32 cores, against a target of 20 s.

## Changes

`seqlink-handshake-benchmark`, in microseconds, median of three alternating runs on a busy machine. Each row adds to the
one above. Runs of one row differ by up to 25%.

| Change | Certificates, hot | Resumed, hot | Resumed, cold |
| --- | --- | --- | --- |
| Before (cold: 64 MiB overwritten, not 16) | 1,702 | 552 | 1,656 |
| Each flight is one `send`, and the dialer reads ahead | 1,598 | 502 | 1,498 |
| A library context with 15 algorithms | 1,327 | 522 | 1,472 |
| A key schedule that reuses one HMAC context | 1,285 | 421 | 1,091 |
| No key exchange when resuming (`psk_ke`) | 1,227 | 288 | 976 |

On a quiet machine the final figures are 1,089 and 254 us with hot caches.

- **Library context.** `OSSL_DECODER_CTX_new_for_pkey` was 24.5% of a handshake with certificates, because it walks every key type and
  decoder for each certificate. It is now 4.4%. The cost: the system's `openssl.cnf` and its providers do not apply.
- **Key schedule.** `kdf_tls1_3_derive` was 16% of a resumed handshake, mostly fetching SHA-256 and HMAC by name. A test
  compares the exported keys with those of unmodified OpenSSL.
- **`psk_ke`.** A fixed key without a key exchange would expose every connection of its 7 days. So each handshake replaces
  the key, as single-use tickets do. What is lost: someone who has read a process's memory can follow its later
  resumed connections passively, until the next handshake with certificates. OpenSSL 3.0 has no option to prefer `psk_ke`;
  the acceptor gets it by offering no common group. The dialer still generates an unused key share, 19% of what remains.
- The dialer's last flight is sent with `MSG_MORE`, so it shares a packet and a wake-up with `IDENTIFY`. Not measured by itself.

## No gain, or not built

| Option | Result |
| --- | --- |
| Huge pages and one arena for `malloc` | 175 CPU-s for 40,000 sessions, against 158 and 122 without, and 3 MiB more memory |
| `SCHED_BATCH` for the connector | 132 CPU-s: inside the noise |
| 32 dials at once, for warmer caches | 118 CPU-s: inside the noise, and 4 MiB more memory |
| HMAC from OpenSSL's deprecated SHA functions | 1.7% less CPU in a cold start. Not kept: it is cryptographic code of our own on a deprecated interface |
| One reused HMAC context for the record keys | 335 against 334 ms for each daemon's cold start |
| No `SSL_MODE_RELEASE_BUFFERS` | 333 against 334 ms, and 0.3 MiB more memory |
| Ed25519 certificates (not built) | The probe measured 960 against 990 us |
| An RSA authority (not built) | Would save about 10%, by estimate |
| Resuming with an HMAC challenge outside TLS (not built) | Tens of microseconds, by estimate, but an authentication protocol of our own |
| Tickets that survive a restart (not built) | Would make a restart storm as cheap as a rebind, but needs a long-lived key on disk |

## Bugs

| Bug | Found by | Fix |
| --- | --- | --- |
| An abandoned handshake was logged as a refused certificate, "unspecified certificate verification error" | The monitors' logs | `X509_V_ERR_UNSPECIFIED` is OpenSSL's value before any verification |
| A key that the acceptor found but could not verify would have failed every later dial | Reading the code | The dialer drops its key after a TLS error. It keeps it after a close or a timeout, which overload causes |
| A 30 s pause was reported as `max_handshake_duration` | The audit | An attempt that finishes after its timeout fails |

## In 0.2.0

TLS resumption and the key schedule of our own are gone; see [fast-reconnect.md](fast-reconnect.md). The library context stays.

## A restart in a running cluster (0.3.0)

A session costs about 4 ms there, against 1.3 ms in the benchmark. Counters in each step, in a restart of 5 of 202 daemons, showed exactly one
certificate handshake for each session, so crossing dials are not the cause.

| Part | Both sides, ms |
| --- | --- |
| The four TLS steps: 0.27, 0.65, 1.13 and 0.79 | 2.8 |
| A refused resumption first, in 56% of the sessions, at about 0.5 ms each (from the benchmark) | 0.3 |
| TCP, wake-ups and the session handshake: the other 30% of the threads' profile | about 1 |

The difference is cold caches: the benchmark itself takes 2.6 to 3.6 ms when it overwrites 128 MiB before each step. **It was not halved.**
The refused resumption is gone once the map has reported the new incarnation. The rest of the profile is flat: certificate parsing 10%,
chain verification 9%, and the erasure of freed blocks 2%.

| Not built | Why |
| --- | --- |
| A cache of verified chains | Only the surviving side has one: about 4% |
| TLS tickets that survive a restart, with a new key exchange | Near half, by the benchmark's figures for a pre-shared key. But the ticket key on disk would let its reader impersonate every peer to that daemon |
| A handshake of our own on libcrypto's primitives | Near half, by the profile, but an unreviewed authenticated key exchange |

**Nettle is gone.** OpenSSL's HKDF fetches its algorithms by name, which fails after its cleanup at exit. A copy of one HMAC context from the
library's own context needs no global state. A resumed connection took 69 and 92 us with it, and 74 and 81 us with Nettle, on a busy machine.

**`SSL_free` leaves the exporter secret in the heap.** The secrets of 40 concurrent handshakes with a monitor could be found in its memory
afterwards. No interface reaches that field, so the programs install an allocator that erases each block.

## The profile of a restart, and what did not help

20 of 210 daemons restarted, with libcrypto linked statically for its symbols. The connectors used 2.4 to 2.5 ms for each session, both ends summed.
The roofline is 0.44 ms by `openssl speed`: four verifications of 66 us, two signatures of 20 and four X25519 operations of 34. No authority's
certificate is sent or verified, and no ticket is issued.

| Part of the connectors' CPU time | % |
| --- | --- |
| Elliptic-curve arithmetic | 21 |
| Kernel | 15 |
| `malloc`, `free` and erasure | 14 |
| The TLS state machine, records, `SSL_new` and `SSL_free` | 14 |
| Decoding certificates and their keys, and building the chain | 12 |
| Walks of OpenSSL's name map, algorithm fetches and key contexts | 10 |
| Key schedule | 6 |
| The rest of ECDSA | 3 |
| seqlink's own code | 5 |

With warm caches the arithmetic is about 60% of the TLS time. In a cluster it takes about as long, and everything else three times as long.

Separate runs drifted by 15%, and one of them showed a gain of 15% for a larger glibc `tcache` that was not real. So each daemon of one cold start (300 daemons,
8 cores) drew a variant at random. Cells are the connector's CPU time for each handshake end in us, on two machines, with a standard error of 20 to 29.

| Variant | First | Second |
| --- | --- | --- |
| Unchanged | 1,185 | 1,344 |
| OpenSSL's freed blocks kept in lists of each thread, 256 KiB | 1,152 | 1,335 |
| The same, 1 MiB | 1,160 | 1,293 |
| 256 KiB, and a TLS 1.3 key schedule on one reused HMAC context | 1,120 | 1,319 |
| 256 KiB, and P-256 keys decoded by copying a prepared group | 1,188 | 1,297 |
| 256 KiB, and record buffers of 1 KiB | 1,179 | 1,329 |

None gains more than 3% by itself, so none was kept: a cache miss that one of them avoids is taken by the next user of that memory. **The cost
was not halved.** What did help is [fewer handshakes](dial-congestion.md#crossing-dials).

| Other option | Result |
| --- | --- |
| The follower dials first, which saves one flight | From 5% less to 6% more in six pairs of runs |
| A name map without OpenSSL's legacy names | Up to 5% by the profile. It needs a flag for the whole process, which also broke the check of signature strength |
| A TLS 1.3 state machine of our own, with OpenSSL's X.509 (not built) | About 28% by the profile. That does not halve the cost either, and nobody has reviewed such code |

## The cold start of release 0.5.0

The target was three quarters of release 0.4.0's time, and **it is missed.** 160 daemons of 150 peers on two cores of a busy machine, one run each:

| Release | Time, s | CPU time, s | Handshakes | Connector and TLS threads | Loops | Process start |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 38.1 | 62.7 | 12,000 | 62% | 29% | 7% |
| 0.5.0 | 39.4 | 63.8 | 12,001 | 56% | 33% | 7% |

Each session has exactly one handshake, and no function has over 1.5% of the time. Only a cheaper handshake than OpenSSL's would save a quarter.

## In 0.5.1

[A handshake of our own](own-tls-handshake.md) replaced libssl, and halved the cost. Release 0.6.0 [returned to libssl](return-to-libssl.md).
