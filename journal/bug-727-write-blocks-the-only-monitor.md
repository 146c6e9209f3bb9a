# Bug 727: one bad block and one write stopped the only monitor

A known issue since [bug 148](bug-148-majority-quarantines-itself.md): with a trimmed log, a write that was the first to read a damaged record could not be applied, and no key was served until `reinstate`.

**Cause.** The entry was committed before anything had read its records.

**Fix.** The only member, once its log is trimmed, first runs each write of keys on a read lane, against a snapshot. A write that meets damage fails with a store error.
Voiding the entry afterward would cost nothing beforehand, but it rewrites a committed entry, and was rejected on paper.

**Cost.** On four shared cores, with values of 100 bytes from Python, in three alternating runs: one writer fell from 910, 1,044 and 1,103 writes a second to 930, 912 and 879. 64 writers fell from 28,030, 27,822 and 28,073 to 20,054, 15,850 and 17,526.
Clusters with several members pay nothing.

**Since [bug 771](bug-771-first-trim-precedes-verification.md),** the only monitor rebuilds its store from a checkpoint, whichever change meets the damage. The trial and its cost remain only for a disk without a checkpoint.

**Still open.** Every copy is damaged: the stores of all members, or the only member's store and checkpoint. Without a checkpoint, changes of the map or of access, and the expiry of a lease, have no trial.

**Test.** `OnlyMonitorDamageTest.WriteThatFirstMeetsTheDamageLeavesTheOtherKeysAvailable`. `DamagedRecordTest` has an expected failure for the rest.
