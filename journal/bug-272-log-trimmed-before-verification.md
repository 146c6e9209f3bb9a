# A start trimmed the log before it had verified the store

**Found by** a model that tested the [disk repair](disk-repair.md) on real processes. Two monitors had equal logs and one damaged value each. One rebuilt its store from its log, and the other had to copy a peer's.

**Symptom.** A monitor started with a damaged store and a log above `retained_log_mib`. It trimmed the log, and found the damage milliseconds later. On the only monitor, the damaged
value was then lost, although the whole log could have rebuilt it.

**Cause.** The log was kept while the store was known to be damaged, and that knowledge is only in memory. So any restart also released the entries that the previous process had kept for that reason.

**Fix.** The log is also kept until the first verification after a start or a repair has a result. `max_retained_log_mib` still limits it. The test is
`test_start_trims_no_log_before_it_has_verified_the_store`.

**Rejected.** A durable mark of the damage would not cover damage that arises while the monitor is stopped.
