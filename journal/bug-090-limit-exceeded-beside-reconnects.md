# Bug 90: the send limit was exceeded beside peers that only reconnected

Found by the tester of cluster members, a model, after a reviewer of the history suspected it: 64.94 MiB of 64, in 59 of 59 rounds.

**Cause.** A disconnected peer's memory stopped counting as active at its next tick, and that alone allowed the excess.

**Fix.** The excess needs an account without progress for 750 ms.

**Tests.** `ThreeQuartersTest.PeersThatReconnectBeforeTheyAreStuckNeverExceedTheLimit`. The simulator now lets an excess begin only within 500 ms of a peer that has confirmed nothing
for 700 ms. Before, the first send turned its wider limit on permanently. The tester's script refuses every dial until its last send, which now waits for a stuck peer, so it usually has no
round to judge. A copy that admits dials after 0.3 s peaks at 61.00 MiB, and at 64.94 MiB with 0.3.0. A second model wrote such a copy again, and measured the same two peaks, but only 1 to 7 of 20 rounds counted. With 0.2 s, 19 did: none exceeded the limit, and 18 did with 0.3.0.

**Cost.** A message that needs the excess waits up to 250 ms longer.
