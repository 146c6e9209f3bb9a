# A peer kept the closed port of a process that had rebound

**Found by** the tester of the fixes to sessions, a model.

**Symptom.** A worker lost its connection during `rebind`. The hub, which had learned its address, redialed the old port, and later could not reach it.

**Cause.** Only a dial announces the port, and any new connection ended the worker's wish to dial.

**Fix.** If the first connection after a rebind is an accepted one, the process replaces it once more.

**Test.** `LearnedAddressTest.NewPortIsLearnedAfterADialOfTheOldOneHasReplacedTheConnection`.

**Cost.** One more handshake in that case.
