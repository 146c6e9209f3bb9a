# Bug 771: the only monitor trimmed its log beside a damaged store

**Narrowed.** It was found by reading the [disk repair](disk-repair.md), and is a known issue of release 0.5.0.

**Symptom.** A record of the only monitor's store decays while its log is whole, and could rebuild the store. The log is trimmed before the next hourly verification, and the value is lost.

**Fix.** The only member of a cluster keeps a whole log until a verification has ended that started once the trim was due. Damage then leads to the existing rebuild.

**What remains.** After the first trim, the store is the only complete copy, so a record that decays later is lost. Verifying before every trim was rejected on paper: it would read the store for each 32 MiB of writes, and no repair uses a trimmed log.
Such a repair could replay the log over the readable records and compare the digest. It was not built. It would help only if every damaged record was written within the last 128 MiB of entries.

**Tests.** `StoreRepairTest.OnlyMonitorKeepsTheEntryOfADamagedRecordInItsLog` was the expected failure. `StoreRepairKnownIssueTest.OnlyMonitorRepairsARecordFromATrimmedLog` is that of the remainder.

**Cost.** One more verification in the life of a cluster of one monitor, during which its log grows.
