# Bug 551: a successor's connection ended the fence of a revoked key

The key of `daemon.2` leaks. A worker on another daemon holds a request that was sent with it. The operator starts `daemon.2` with a new key, and revokes the old one.

**Symptom.** In either order, `is_fenced` was false for that request, so the worker applied it. `get_peer_key_fingerprints` of the old session named the new key.

**Cause.** The keys and their revocation belonged to the link, which all sessions of one daemon's name share. Clients were not affected, because each of their sessions has its own link.

**Fix.** Each session records the keys of its own latest connection, and a revocation checks every session that is still referenced. The keys are recorded at the peer's `Resume`.
Recording them when a connection becomes active would be wrong: the first flight of the old session can go to the successor.

**Test.** `SecurityTest.SessionOfARevokedKeyStaysFencedBesideASuccessorWithAnotherKey`.
