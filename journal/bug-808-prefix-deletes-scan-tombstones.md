# Bug 808: one transaction of prefix deletes over deleted keys stopped all keys for seconds

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** A tenant wrote and deleted 200,000 keys, and then sent one transaction with 128 deletes of that empty prefix. Another tenant's requests took 5.6 to 7.9 s.

**Cause.** The limits count live keys, but RocksDB steps over each deleted one, for 45 ms in each scan here.

**Fix.** A transaction reads each range of the store once. A prefix that overlaps an earlier one takes those keys from memory, and scans only the gaps. The limits count as before, so monitors of different releases agree.

| Other option | Why not |
| --- | --- |
| Limit the deleted keys of a scan | Their number differs between the monitors, whose stores would diverge |
| Charge each prefix a turn | One transaction would still take 6 s |

**What remains.** One scan still steps over the deleted keys of its range until a compaction removes them. The turns keep three such transactions in the log at most.

**Test.** `TransactionStateTest.PrefixDeletesScanEachRangeOnce`. `KeyCountsOnceForEachPrefixThatCoversIt` passes before and after.

With the fix, the tester's script has a slowest request of 0.17 s.
