# Bug 208: a list with `keys_only` read every value, and counted it toward its page

200 keys with values of 1 MiB took 50 pages, and so were no snapshot.

**Cause.** A key's version is stored before its value, and RocksDB 7.8 loads a blob whenever an iterator reaches its key. The page limit counted those bytes to bound that work.

**Fix.** A value of 16 KiB or more has a second record with only its version. The list scans these, and scans the other records only between them, so its iterator's upper bound ends before each blob.
Smaller values are still read, up to 16 MiB for a page, which is more than the default of 1,000 keys can have.

| Option | Why not |
| --- | --- |
| Counting only the keys | One request could read 160 GiB, and hold a read thread meanwhile |
| A version record for every key | It doubles the records that a small put writes |
| Moving large values to their own records | Every get, dump and restore would need both layouts |

**Limit.** The records are part of the digest, so they start with feature version 2. A value from an earlier release is read until it is written again, and takes a quarter as many pages as before.

**Test.** `TransactionTest.ListOfKeysReadsNoLargeValue`.

**Result.** The 200 keys take one page, for which the monitor reads under 0.1 MiB.
