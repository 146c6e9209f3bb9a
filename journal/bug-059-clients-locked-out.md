# A server that had lost its incarnation locked out its earlier clients

**Found by** the tester of sessions, a model.

**Symptom.** After a restart with an empty disk and a lower clock, a new client connected first. The earlier client refused the server permanently.

**Cause.** The new client's session counted as the server's join, after which it ignores what clients report.

**Fix.** A session with a client is no join. Letting clients forget a server's incarnation instead would weaken P2.

**Test.** `IdentityTest.NewClientDoesNotKeepAServerFromLearningItsEarlierIncarnation`.

**Cost.** Any client can make a server that has had only clients take a higher incarnation, which resets its sessions. If two such processes of one name run at once, the older one can thus displace its replacement.

**What remains.** If the server first joins through another server that does not know it, the earlier clients stay locked out. Believing them would let any client stop a server. `IdentityKnownIssueTest` shows it.
