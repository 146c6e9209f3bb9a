# Bug 827: a full list of revocations refuses every further one

**Status: open.** One fix was tried and reverted, because a revoked key regained access.

**Symptom.** After 8,000 to 15,000 revocations, depending on the names, `auth revoke-certificate` fails, also after a new authority has made every entry useless.

**Cause.** The list has at most 1 MiB, because every daemon and client receives it. Nothing removes an entry.

**Why an entry cannot simply be deleted.** Every copy of the list only grows, on purpose: the files of monitors and administrators, and the reports between monitors, commit a missing
entry again after a recovery. They would restore each deleted one.

| Option | Verdict |
| --- | --- |
| An entry ends when its certificate expires | Every copy needs the time, and a revocation by fingerprint has none. Certificates last 10 years by default, so it would seldom help |
| A generation number on each copy, and the highest wins | Changes four formats. One forged or mistaken number would undo every revocation |
| A higher limit | Each process would receive and keep the useless entries forever |
| Keep the entries in the store, and stop publishing them | Built in bb7178a8, and reverted. See below |
| The same, and publish the old authority's key as revoked | Not built. The leader's `ca.crt` would then revoke an authority permanently, which `revoke-certificate` refuses even an operator. A chain that still passes through that key, as with a cross-signed root, would cut off the whole cluster. It does not cover a key that is certified again |

## The reverted fix (bug 975)

The leader logged each revocation with the authorities that it trusted. When the list was full, the entries that shared no authority with the new one moved to an archive,
which the monitors enforced but did not publish.

**The wrong assumption** was that no process trusts an authority that the leader has dropped. A process that misses `prepare` or `activate` is cut off by the next step, but one that misses
`finish` keeps working, and keeps trusting the old authority. If it then starts without a saved directory, or was down during the revocation, it never learns the archived keys.

One run with a real monitor showed it. The list held 15,887 keys, among them a client's, and two daemons had the credentials from before `finish`:

| The daemon starts for the first time | The revoked client's call |
| --- | --- |
| Before the archive exists | Refused |
| After one more revocation has created the archive | Answered |
| After the client's certificate is revoked again, which reports success | Answered |

A later authority that certifies an archived key again would have the same effect. A full list is the lesser fault: it refuses with an error, and a new authority still ends a leaked key's access.

**Left to try.** Archive only the entries of an authority that no daemon or client can still trust. That needs each process to report its authorities, or the monitors to refuse one that trusts a replaced authority.

**Test.** `RevocationListKnownIssueTest` is the expected failure.
