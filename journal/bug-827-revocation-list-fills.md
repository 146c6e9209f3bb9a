# Bug 827: a full list of revocations refuses every further one

**Symptom.** After 8,000 to 15,000 revocations, depending on the names, `auth revoke-certificate` failed, also after a new authority had made every entry useless.

**Cause.** The list has at most 1 MiB, because every daemon and client receives it. Nothing removed an entry.

**Why an entry cannot simply be deleted.** Every copy of the list only grows, on purpose: the files of monitors and administrators, and the reports between monitors, commit a missing
entry again after a recovery. They would restore each deleted one.

| Option | Verdict |
| --- | --- |
| An entry ends when its certificate expires | Every copy needs the time, and a revocation by fingerprint has none. Certificates last 10 years by default, so it would seldom help |
| A generation number on each copy, and the highest wins | Changes four formats. One forged or mistaken number would undo every revocation |
| A higher limit | Each process would receive and keep the useless entries forever |
| **Keep the entries in the store, and stop publishing them** | Chosen. No copy outside the store changes its format, and the monitors never forget a key |

**Fix.** From feature version 4, the leader logs each revocation with the authorities that it trusts. When the list is full, the entries that share no authority with the new one move to
an archive in the same record. The monitors still refuse those keys, and count them as committed. Only a process that has never had the list does not learn them.
A list with space archives nothing, so below the limit nothing changes. A list that release 0.5.1 has filled takes one more entry, which records its authorities.

**What remains.**

- One authority still has at most that many revocations. The error now names the remedy, which also ends the leaked key's access.
- An entry is judged by the authorities at its revocation. If a later authority certifies the same archived key again, a new daemon accepts it, although the monitors do not.
- The files `revoked-keys` keep archived keys, and an administrator reports those to each monitor that it reaches. One report carries about 120,000.

**Tests.** `RevocationArchiveTest` and `RevocationGroupTest`. `RevocationListKnownIssueTest` is the expected failure for one authority. One run with three real monitors filled
the list with 15,887 keys, replaced the authority, and revoked another. A new daemon then saved a directory of 331 bytes, and the revoked client was refused.
