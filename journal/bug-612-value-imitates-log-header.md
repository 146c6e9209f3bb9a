# Bug 612: a tenant's value and a power loss stopped the cluster

A tester of 0.5.0 wrote a value with log headers for guessed offsets, and tore that write on all monitors. Each took the headers for proof of a later durable write, and abstained. This is what [bug 220](bug-220-value-that-looks-like-a-log-record.md) had left.

**Cause.** Anyone can compute the checksum of a header.

**Fix.** That checksum is XORed with the directory ID of the log. After the first such write, no other header counts as proof. A complete write carries the ID, so a start needs no other record to verify it.
Secret write numbers would have kept the format, but an existing log would show the step to them as lost writes. The cost is disk format 7.

**Test.** `EmbeddedRecordTest.RecordInATornWriteIsNoDamage`.
