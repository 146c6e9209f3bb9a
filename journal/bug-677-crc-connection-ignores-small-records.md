# Bug 677: with `security = crc`, a connection ignored small records

Found by a tester of 0.5.0. After a reconnect with a waiting message of 20 KB, every `flush` took 1.6 s.

**Cause.** `SO_RCVLOWAT` hides an idle record from the reader. The first record is encrypted in both modes, so if it arrived in two reads, the threshold was set for
a trailer of 16 bytes. The connection remembered only whether a threshold was set, and kept this one after the trailer had shrunk to 4 bytes.

**Fix.** It remembers the value. No cost.

**Test.** `ConnectionReadinessTest.SmallRecordIsReadableAfterASplitFirstRecord`.
