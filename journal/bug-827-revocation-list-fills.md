# Bug 827: a full list of revocations refuses every further one

**Open.** Found by a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** After 8,000 to 15,000 revocations, depending on the names, `auth revoke-certificate` fails, also after a new authority has made every entry useless.

**Cause.** The list has at most 1 MiB, because it is one record and one message to each client. Nothing removes an entry.

**A fix left to try.** An entry could end with its certificate or its authority. But every copy of the list only grows, on purpose: the files of monitors and clients, and the reports between monitors,
commit a missing entry again after a recovery. Each of them would need the expiry time, which a revocation by fingerprint does not know. That is a new stored field and a feature version, and was not built.

**Test.** `RevocationListKnownIssueTest.KeyIsRevokedAfterThousandsOfEarlierOnes` is the expected failure.
