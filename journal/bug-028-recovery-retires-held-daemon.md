# A forced recovery retires a held daemon

Found by the tester of the membership leads, a model. After `daemon hold`, a crash of the monitors and a recovery, the daemon was retired as `history_lost`.

A fork retires the boots of an unsettled last epoch. The boot of a held daemon has the cause `hold`, and so has an administrator's hold of a running one.
The second now sets `has_booted_before_hold` in the daemon's record. Earlier releases store and relay records without re-encoding, so the stores stay equal.
A hold that such a leader committed still counts as a boot.

Comparing with the previous epoch's record was rejected on paper, because only 500 epochs are retained.

Test: `MapServiceTest.HistoryRetiresTheUnsettledBootOfAHeldDaemonButNotItsHold`. No cost.
