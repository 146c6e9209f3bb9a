# Bug 751: large transactions with a prefix delete starved every other transaction that reads

**Found by** the tester of the fix of bug 682, which caused it. No release has it. Beside 64 such transactions of 20,000 bytes, other tenants' transactions with a get timed out.

**Cause.** A transaction above 16 KiB is staged, and took the free part of the limit on logged reads before the queue of turns did.

**Fix.** Once it is staged, it passes through that queue too. Its turn reserves its reads, and it then waits behind the other large writes. Reserving its bytes first, and
then waiting for the turn, would have let one tenant's backlog of small deletes block every large write.

**Test.** `AdmissionTest.LargeTransactionsWithPrefixDeletesTakeTurnsToo`.
