# A TLS 1.3 handshake on libcrypto's primitives

Only release 0.5.1 has this design. Its code is in commit 3c081f79, and [return-to-libssl.md](return-to-libssl.md) says why it was deleted.

## Problem

A first connection cost 3.0 ms of CPU time in a cold start and 4.5 ms in a restart, both ends summed. That was 55% of the cold start of `storm-full`.
[Tuning libssl](handshake-cost.md) gave at most 3% at a time: with cold caches the cost follows the code and heap that a handshake touches.

The limit is the arithmetic and the kernel. Four verifications, two signatures and four X25519 operations take 0.37 ms with warm caches on this machine,
and a TCP connection without a handshake takes 0.05 ms warm and 0.35 ms cold.

## Options

A prototype timed each primitive alone, in us. "Cold" overwrites 96 MiB before each call. Medians of 201 and 31 calls.

| Operation | Interface | Warm | Cold | Chosen |
| --- | --- | --- | --- | --- |
| X25519, a key and an agreement | `EVP_PKEY` | 82 | 159 | |
| | The provider's functions, called directly | 70 | 79 | yes |
| A P-256 signature | `EVP_DigestSign` | 26 | 152 | |
| | `ECDSA_sign` | 17 | 51 | yes |
| A P-256 verification | `EVP_DigestVerify`, with a decoded key | 51 | 98 | |
| | `ECDSA_verify` | 48 | 81 | yes |
| | The same, with the import of the key | 50 | 95 | yes |
| 30 HMACs | A copied `EVP_MAC_CTX` | 18 | 26 | |
| | `SHA256_Update` | 6 | 6 | yes |
| 64 random bytes | `RAND_bytes` | 1 | 10 | |
| | The system call | 1 | 4 | yes |

| Not built | Why |
| --- | --- |
| Another library of Debian 12 | Judged by license and version, not measured: wolfSSL is under the GPL, and Mbed TLS 2.28 and BearSSL have no usable TLS 1.3. GnuTLS is as general as libssl |
| A precomputed table for the authority's key | A multiplication takes 23 us instead of 41 with cold caches, but the table takes 19 ms to build. It pays after 1,000 peers |
| A cache of verified chains | It saves one of four verifications, only on the surviving side of a restart, and nothing in a cold start |
| Our own X.509 validation | It would have to interpret extensions. The template below does not |

## Design

- `TlsStateMachine` implements one sequence of messages with one suite and one group. Releases up to 0.5.0 connect to it without negotiation. The library no longer links libssl.
- `CertificateTemplate` accepts a chain that has the bytes of the process's own chain, apart from six fields of the first certificate. Its header has the safety argument.
  Every other chain, and so every refusal, goes to `X509_verify_cert`. That includes certificates with their own alternative names, and those of a second authority.
- All arithmetic is still OpenSSL's. HMAC and HKDF are ours, over its SHA-256. `EC_KEY` and `SHA256_Init` are deprecated since OpenSSL 3.0; each is confined to one file.

The risk is protocol code of our own that no cryptographer has reviewed. Against it stand handshakes with libssl in both roles for each key type, the vectors of RFC 8448,
a scripted peer that keeps the true transcript while it omits or alters messages, a fuzzer on that peer, and a comparison of each verdict with `X509_verify_cert`.

**A wrong guess:** that no peer needs a HelloRetryRequest. No release does, but the test machine's `openssl.cnf` puts P-384 first, so Python's `ssl` module and libssl with
its defaults needed one. The acceptor sends it.

What differs from libssl: a dialer refuses an acceptor that asks for no certificate, a peer without ALPN is refused at its hello, a ClientHello may have 16 KiB instead of 128 KiB,
and the texts after "TLS handshake:" are new. The texts for certificates are unchanged.

## Results

`seqlink-handshake-benchmark`, in us, one run each on a busy machine:

| Caches | Certificates, libssl | Certificates, now | Resumed, before | Resumed, now | TCP only |
| --- | --- | --- | --- | --- | --- |
| Warm | 1,137 | 523 | 87 | 58 | 49-54 |
| 16 MiB overwritten | 1,752 | 606 | 165 | 113 | 81-89 |
| 128 MiB overwritten | 2,278 | 1,320 | 514 | 305 | 337-349 |

A resumption gains from the HMAC. The benchmark's "tls early data" now uses OpenSSL's default library context.

**Each part by itself.** The four TLS steps without sockets, in us: the median and the range of 11 alternating runs on a busy machine. Peers of two authorities do not match the template.

| Version | Warm | 64 MiB overwritten |
| --- | --- | --- |
| libssl | 979 (660-1,250) | 2,024 (1,611-2,934) |
| Our state machine, with `X509_verify_cert` for each chain | 699 (458-818) | 1,504 (980-1,813) |
| The same, with the template | 427 (363-556) | 903 (638-975) |

**The cold start of `storm-full`,** without its faults and its `peak` traffic, on 32 idle cores. Commit d686beaa alternated with its parent. In the first pair, the host delayed the virtual CPUs.

| Version | Time, s | CPU time, s | Largest RSS, MiB |
| --- | --- | --- | --- |
| libssl | 52.1, 39.6, 37.5 | 1,368, 1,117, 1,068 | 26.3, 25.0, 24.9 |
| Now | 30.5, 25.0, 24.9 | 761, 659, 658 | 23.4, 23.7, 23.8 |

That is 1.7 to 1.9 ms less for each session in the two undisturbed pairs. A restart was not measured by itself.

**A process's start.** OpenSSL's initialization and two contexts took 7.3 ms, and now take 5.4 (medians of five). Most of that gain comes from decoding the private key in the library's own context.
A third of the remaining instructions fill OpenSSL's name maps. Sharing one context between a daemon's two messengers would save another 0.6 ms, and was not built.

## What remains

The connector and TLS threads in a cold start of 300 daemons on 4 cores, by `perf`, in ms for each session. One run each.

| Part | libssl | Now |
| --- | --- | --- |
| libcrypto and libssl | 1.66 | 0.62 |
| Kernel | 0.44 or more | 0.35 |
| libc | 0.50 | 0.15 |
| seqlink and the other libraries | 0.14 or more | 0.18 |
| Sum | 2.8 | 1.3 |

Three quarters of libcrypto's share is arithmetic. The largest other part is the nonce of a signature, 8% of the TLS steps with cold caches, for which OpenSSL fetches SHA-512 and runs its
random generator. It stays, because a mistake in a nonce reveals the key.

## After the review

A tester's four finds were bugs [780](bug-780-secret-on-stack.md), [783](bug-783-signature-size-after-failed-allocation.md), [784](bug-784-openssl-configuration-error.md) and
[785](bug-785-authority-refused-after-allocation-failure.md). Only 783 was a regression. With the fix of 780, three alternating runs of the benchmark on a busy machine gave, in us:

| Caches | Certificates, libssl | Certificates, now | Resumed, before | Resumed, now |
| --- | --- | --- | --- | --- |
| Warm | 1,327, 1,251, 952 | 625, 601, 485 | 85, 89, 66 | 71, 62, 69 |
| 128 MiB overwritten | 3,314, 3,424, 2,986 | 1,452, 1,520, 1,301 | 414, 462, 378 | 539, 605, 341 |

So a resumption has no clear gain left, and with cold caches it may cost more. "TCP only" moved by as much in the same runs: 271, 284 and 279 against 409, 377 and 242.
