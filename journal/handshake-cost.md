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
