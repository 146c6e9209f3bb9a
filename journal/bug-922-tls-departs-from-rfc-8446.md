# Bug 922: the TLS handshake departs from RFC 8446

**Symptom.** The acceptor sent no `change_cipher_spec` after a session ID, ended the handshake at a second one, accepted a `pre_shared_key` that was not last and the
`legacy_version` 0x0300, and lacked secp256r1. A review by a model found these by running them, and more by reading. It found no bypass of the authentication.

**Cause.** Release 0.5.1 had [a handshake of its own](own-tls-handshake.md), which implemented only what its own dialer sends.

**Fix.** [libssl runs the handshake again](return-to-libssl.md). The adapter of release 0.5.0 needed two more settings: P-256 as a second group, and the middlebox
compatibility mode at the acceptor.

**Test.** `TlsConformanceTest` sends those five first flights, and a valid one.
