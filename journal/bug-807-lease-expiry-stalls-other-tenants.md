# Bug 807: the expiry of one tenant's leases stopped all keys for seconds

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has it too.

**Symptom.** A tenant with 300 leases of 1,000 keys stopped renewing. Another tenant's requests took 6.5 to 9.6 s, and its lease became invalid.

**Cause.** The leader logged up to 256 expiries at once, whatever their key counts. Every later entry, and so every read index, waited for 256,000 deletions.

**Fix.** A lease with more than 16 keys stays due while the revocations of such leases have 3,000 keys to delete. Smaller leases, such as those of locks, pass it.

The expiries do not use the tenants' queue of turns. Each has the next request number of one client, and cancels the earlier numbers. So a small one that passed a waiting one would cancel it.

**Cost.** None in total: the same deletions take the same time. Among large leases, the order is still that of their deadlines, so one tenant's can delay another's end.

**Test.** `LeaseTableTest.LargeLeasesExpireInGroupsAndDelayNoSmallOne`.

With the fix, the tester's script has a slowest request of 0.26 s.
