# A peer kept the closed port of a process that had rebound

**Found by** the tester of the fixes to sessions, a model.

**Symptom.** A worker lost its connection during `rebind`. The hub, which had learned its address, redialed the old port, and later could not reach it.

**Cause.** Only a dial announces the port, and any new connection ended the worker's wish to dial.

**Fix.** After a rebind, the process replaces each connection that becomes active, until one of its later dials does.

**Failed attempt.** The first fix replaced only the first accepted connection. The tester of the messenger, a model, showed that a connection in its session handshake
at the time of the rebind still ended the wish to dial: 8 of 30 workers.

**Test.** `LearnedAddressTest.NewPortIsLearnedAfterADialOfTheOldOneHasReplacedTheConnection` and `NewPortIsLearnedAfterARebindDuringAHandshake`.

**Cost.** One more handshake in that case.

**A remainder,** which the README listed without a test. The process stopped replacing connections as soon as its dial was active on its own side. The controller's is active one flight before the peer's,
so a loss of that flight announced nothing. It now waits for the peer's `RESUME` on that connection. `NewPortIsLearnedAfterTheDialThatAnnouncesItIsCutInItsHandshake` cuts the dial
at every 100th byte, and failed at byte 200 before.
