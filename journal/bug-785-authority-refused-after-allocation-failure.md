# Bug 785: after one failed allocation, a process refuses every certificate of its second authority

**Found by** the tester of [the new handshake](own-tls-handshake.md), with a preloaded `malloc`. Release 0.5.0 has it too.

**Cause.** OpenSSL decodes a certificate's extensions at their first use, and keeps a failure. Loading the credentials used only the process's own authority, so a handshake decoded the others.

**Fix.** `set_authorities` decodes them all. It runs inside `retry_openssl_call`, which starts again after a failed allocation.

**Test.** `OpenSslAllocationTest.SecondAuthorityIsUsableAfterOneFailureAtItsFirstUse`. **Cost.** That decoding moves to the start of the process.
