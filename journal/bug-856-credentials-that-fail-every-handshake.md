# Bug 856: some credentials loaded, and then failed every handshake

**Found by** the tester of the TLS handshake, a model.

**Symptom.** A certificate chain above 16 KiB, or an RSA-PSS key that is restricted to another digest, loaded without an error. No peer could connect.

**Cause.** Only the receiver checked a message's size, and only a handshake looked for a signature scheme.

**Fix.** Loading the credentials checks both, and names the cause.

**Test.** `TlsTest.CredentialsThatWouldFailEveryHandshakeAreRefused`. No tester has tried this change.
