# A child that was forked during a handshake hung

**Found by** the tester of the clients, a model.

**Symptom.** The child's first `MonitorClient` blocked in an OpenSSL lock, within 4 forks.

**Cause.** Nothing kept the library's threads out of OpenSSL during `fork`.

**Fix.** `fork` waits until no `OpenSslScope` is open, and keeps new ones out. While it waits, a new scope yields for only 20 ms, because its thread may hold a lock that an open scope needs.
The first initialization, and the release of a library thread's OpenSSL state, are now inside scopes too. The script now passes 2,392 forks.

**Test.** `OpenSslForkTest`.

**Cost.** `fork` waits for the running handshake steps.
