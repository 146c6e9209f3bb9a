# No runbook repairs one of two monitors

**Found by** the tester of [bug 139](bug-139-latent-corruption-of-the-store.md)'s fix, a model.

**Symptom.** One of two monitors is damaged, and the manual says to wipe it. The cluster loses its quorum, and `seqlink monitor recover --yes` exits with 3: "no monitor waits for a missing disk".

**Cause.** Two voters tolerate no empty disk, so the advice was wrong. And the command looked for a recovering monitor that lists an awaited peer. The empty monitor has its only peer's reply and does
not list itself, and that peer is a candidate. So any lost disk of a pair blocked the command, unless the other monitor was restarted too.

**Fix.** An empty one of two voters counts as waiting. For a damaged monitor that still runs, the manual and `seqlink status` give `monitor remove`, a wipe and `monitor add`, which needs no forced recovery.
`status` also advises for the other cases in which no majority is intact.

**A hole in the first fix,** from its tester, a model: `status` advised the wipe while the peer's last verification predated the damage. If that peer was damaged too, the wipe deleted the only intact copy of
its key. The damaged monitor now reports whether a voter has announced its damage ID as verified, and the advice waits for that (`PeerCountsAsIntactOnlyAfterAVerificationThatFollowsTheDamage`).

**Tests.** `test_wiped_one_of_two_monitors_is_recovered` and `test_damaged_one_of_two_monitors_is_removed_wiped_and_added`.

**Cost.** None.
