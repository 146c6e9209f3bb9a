# A forced recovery retires a held daemon

Found by the tester of the membership leads, a model. After `daemon hold`, a crash of the monitors and a recovery, the daemon was retired as `history_lost`.

A fork retired the boots of an unsettled last epoch. The boot of a held daemon has the cause `hold`, and so has an administrator's hold of a running one.
A first fix told the two apart by a field in the daemon's record. Since [bug 27](bug-027-recovery-renumbers-confirmed-writes.md), a fork retires no boot, and that field is gone.

Test: `MapServiceTest.HistoryRetiresNoHeldDaemon`. No cost.
