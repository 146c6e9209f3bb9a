# Bug 784: an error in `openssl.cnf` is reported as "the process is exiting"

**Found by** the tester of [the new handshake](own-tls-handshake.md), with `config_diagnostics = 1` and a missing engine. Release 0.5.0 has it too.

**Cause.** `OpenSslScope` had one error for a failed initialization and for OpenSSL's cleanup at exit.

**Fix.** A failed initialization is an `io_error` that names the file. It is not ignored, because `config_diagnostics` asks for the failure, and keys are created in OpenSSL's default context.

**Test.** `OpenSslConfigurationTest.ErrorNamesTheFile`. **Cost.** None.
