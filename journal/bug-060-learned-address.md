# A refused process replaced the learned address of its successor

**Found by** the tester of sessions, a model.

**Symptom.** A server dialed the superseded process, and delivered nothing in 30 s.

**Cause.** It stored the address in `IDENTIFY` whatever the handshake decided.

**Fix.** The address stays with its connection, and is learned when that becomes active.

**Test.** `LearnedAddressTest`, with the server as the controller and as the follower.

**Cost.** If a dial that announces a new port loses against a crossing one, the port is learned only at that peer's next dial.
