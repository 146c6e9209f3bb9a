# Four wrong results of a verification

**Found by** the tester of [bug 139](bug-139-latent-corruption-of-the-store.md)'s fix, a model: the first on real processes, and the others by reading.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `dump --summary` passes a disk whose next start reports damage | `DB::VerifyChecksum` omits blob files, and the scan reads only live values | `dump` runs the monitor's verification of the store before its last line | `test_dump_reports_a_damaged_overwritten_value` |
| A monitor quarantines the intact store that a sync has just installed | The result for the old store stayed for up to a minute | The switch discards it, and starts a verification | `DamageEndsWhenASyncReplacesTheStore` |
| Lack of memory counts as damage in a table, and ends the process in any other file | A damaged footer causes `std::bad_alloc` too | The footer is checked first, and lack of memory makes the verification retry | `LackOfMemoryAtAnyReadIsNoDamage` |
| The status stays healthy while each periodic verification fails with `EACCES` | Only the log showed the error | The disk counts as unverified until one succeeds | `DiskIsUnverifiedWhileItsVerificationsFail` |

A read-only RocksDB instance counts an incomplete last write in the size of its `MANIFEST`, so `dump` leaves that file to RocksDB's own parser.
`reinstate` still accepts a damaged overwritten value in a blob file: a monitor can run on such a disk, and it may be the last copy.

**Cost.** `dump` reads the blob files twice.
