# A large message never crossed a flapping link

**Found by** the tester of the members' leads, a model.

**Symptom.** 64 MiB on a link that was up and down for 8 s each: nothing after 144 s and 390 MiB.

**Cause.** The receiver dropped a partial message after 3 s of silence, whatever memory it had.

**Fix.** It drops one only while memory is short, and other messages cause that or wait. The script now takes 20 s and 64 MiB. If the drops do repeat, the sender gets a
[notice](bug-058-only-handshakes-pass.md).

**Test.** `BadPathTest.LargeMessageContinuesAcrossOutagesThatAreAsLongAsItsConnections`.

**Cost.** A dead peer's partial messages stay until memory is short or the session ends. The simulator's check of an idle inbox failed for that in 10 of 370,000 seeds, and now allows exactly those bytes.
