# Bug 783: a failed allocation while a P-384 or P-521 key signs aborts the process

**Found by** the tester of [the new handshake](own-tls-handshake.md), with a preloaded `malloc`. It was a regression by that change, and in no release.

**Cause.** If OpenSSL cannot allocate while it encodes an ECDSA signature, it reports a success with a size of 2^32 - 1. The path for P-256 checked the size. The path for other keys
grew its buffer to 4 GiB, and then failed an assertion.

**Fix.** Both paths check the size. A sweep over each allocation of a handshake found one more wrong result, which 0.5.0's code has too: a name that OpenSSL could not decode for lack of memory
was reported as invalid. It is now `resource_exhausted`.

**Tests.** `OpenSslAllocationTest.SignatureIsValidOrMissingAfterOneFailure` and `HandshakeReportsOneFailureAndTheNextSucceeds`. **Cost.** None.
