# A server that had lost its incarnation locked out its earlier clients

**Found by** the tester of sessions, a model.

**Symptom.** After a restart with an empty disk and a lower clock, a new client connected first. The earlier client refused the server permanently.

**Cause.** The new client's session counted as the server's join, after which it ignores what clients report.

**Fix.** A session with a client is no join. Letting clients forget a server's incarnation instead would weaken P2.

**Test.** `IdentityTest.NewClientDoesNotKeepAServerFromLearningItsEarlierIncarnation`.

**Two remainders.** A server that first joined through another server still locked its earlier clients out. And an old process that had only clients continued above
its replacement when a client reported that one. The numbers cannot tell a predecessor from a successor, but the start times can.
A server now tells its age in each handshake, and a client reports the age of the process that it knows. A server continues above an earlier process,
also after its join, and ignores a later one once it has had a session. Test: `ReplacedServerTest`.

**Cost.** A client that lies can reset the sessions of a joined server with a static address 3 times, and those of a server that has only clients at any time.
It cannot stop either. Without the ages, only the first fix applies: with a client or a predecessor of release 0.3.0, or with an incarnation that the client has only from
`update_peer`. A bare number may be a successor's, which a joined server must not displace. If a replacement ends, and its clients return to
the old process, they refuse it, as in that release.
