# Bug 809: one tenant's transactions of puts delayed all other requests by seconds

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** One client had 2,000 transactions of 128 empty values in flight. Another tenant's requests took 3.9 to 5.3 s, and its lease became invalid.

**Cause.** Only a transaction that reads took [a turn](tenants-at-the-monitors.md). But each key costs about 15 µs in the apply, however small it is.

**Fix.** The cost of a turn is now the whole apply: the bytes that it may read, and 32 KiB for each key or condition. The log then holds about 6,000 such keys.
A write of up to two keys needs no turn, because the limit of 8,192 pending writes bounds their work. The same number replaces the 16 keys up to which a lease's revocation was free.

**Cost.** A commit's round trip carries at most about 6,000 keys of larger transactions. That is below the rate of the apply only with a round trip above 90 ms, by calculation.

**Test.** `AdmissionTest.ManyPutsOfOneTenantDelayAnotherByABoundedNumberOfKeys`.

With the fix, the tester's script has a slowest request of 0.29 s. [Bug 843](bug-843-locks-wait-for-own-prefix-deletes.md) was a regression of it.
