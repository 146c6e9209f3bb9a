# Daemons beside a hung monitor disk never learned a revocation

**Found by** the tester of guards, a model.

**Symptom.** 30 s after its revocation, a daemon still had 3 or 4 of its 8 connections: those to the subscribers of one follower.

**Cause.** A follower applies the map before the store's write and the revocations after it. It kept serving its daemons, because
it compared only its map epoch with the leader's.

**Fix.** The leader's heartbeat carries a directory version: the number of revocations plus the index of the committed member list.
A follower that stays below it stops answering after 1 s, as for a map epoch, and its daemons change to another monitor.

**Test.** `AccessOrderTest.FollowerServesNoSubscriberWhileItLacksARevocation`.

**Cost.** None while the followers keep up.
