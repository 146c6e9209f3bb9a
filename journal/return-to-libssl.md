# The return to libssl

## Problem

Release 0.5.1 had [its own TLS 1.3 handshake](own-tls-handshake.md), which halved the cost of a first connection. It [departed from RFC 8446](bug-922-tls-departs-from-rfc-8446.md),
got no outside review and no security updates, ignored FIPS settings, and called deprecated functions and a provider's internals. **Commit 3c081f79 has that code.**

## Options

| Option | Verdict |
| --- | --- |
| Fix each departure | Leaves unreviewed code at the security boundary |
| libssl in a library context with a filtered provider, as in 0.5.0 | About a fifth cheaper than the default context ([handshake-cost.md](handshake-cost.md)). But it wraps the default provider's internals, and ignores the configured providers |
| **libssl in OpenSSL's default context** | Chosen |
| AWS-LC | As fast as our own code, by the review's measurement. It has no Debian package, so it needs pinned sources. Not built |

The adapter prefers calls that AWS-LC also has, but **it has not been compiled against that library,** whose sources were not available. A port must at least replace
`openssl_algorithms.cc`, the exit handling in `openssl.cc`, and the setters in `apply_settings` that only undo `openssl.cnf`.

## Cost

`seqlink-handshake-benchmark`, CPU time of both ends in us. Three alternating runs on four cores of a busy machine.

| Memory overwritten | First connection, 0.5.1 | First connection, libssl | Resumed, 0.5.1 | Resumed, now | TCP only |
| --- | --- | --- | --- | --- | --- |
| None | 539, 483, 496 | 1,159, 1,300, 1,116 | 66, 57, 56 | 62, 65, 79 | 43-55 |
| 16 MiB | 1,063, 718, 812 | 2,187, 2,992, 1,612 | 143, 106, 163 | 130, 137, 140 | 105-130 |
| 128 MiB | 1,203, 1,411, 1,308 | 3,154, 2,844, 2,653 | 374, 427, 435 | 475, 417, 442 | 280-336 |

So a first connection costs 0.7 ms more with warm caches, and 1.5 ms more with cold ones. A resumed one costs about 10 us more. A cold start of a whole cluster was not measured.

## HKDF

The HKDF loop and the HMAC were ours too. A derivation must also work after `OPENSSL_cleanup`: if the application initialized OpenSSL first, that runs before the destructor of a
global messenger, which may still reconnect to deliver its messages (`ProcessExitTest`).

| Interface | A derivation of 64 bytes, us | After the cleanup | In AWS-LC |
| --- | --- | --- | --- |
| `EVP_PKEY_CTX`, one for each call | 7.2-7.5 | A segmentation fault | Yes |
| **One `EVP_KDF_CTX` for the process, under a mutex** | 1.6-1.7 | Works, because it looks nothing up | No; `HKDF_expand` replaces it |

OpenSSL 3.0 cannot copy an HKDF context, hence the mutex. The context keeps its last key, so each derivation ends by setting a key of zeros. OpenSSL's manual allows no use at all
after the cleanup. Releases since 0.3.0 rely on objects that were fetched before it, and the test checks that.

## A trial handshake checks the credentials

Release 0.5.0 repeated libssl's path validation to check the process's own chain, and 0.5.1 added checks of its size and its signature schemes
([856](bug-856-credentials-that-fail-every-handshake.md)). Now the context connects to itself once, so libssl gives exactly the verdict that a peer would. That costs one handshake
for each messenger and each reload.

## Failed allocations

**A wrong guess:** that `errno` shows a failed allocation after a step, as the old adapter assumed. libssl clears it before each read and write, also before it writes the alert for that
failure. So such handshakes were reported as protocol errors, and loading the credentials could fail. The message callback runs before each write, and now records `errno`.

One sweep failed each of the 4,500 to 5,200 allocations of a handshake in turn, for three key types, and each of the 12,484 of loading credentials. None crashed or leaked, also under AddressSanitizer, and the next handshake
always succeeded. Seven of each handshake remain hidden: libssl takes them for a mismatch of signature schemes, and the dialer's error names both causes.
