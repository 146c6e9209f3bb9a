# Changes of quotas suspended every lease's expiry

Found by a tester of 0.5.0, a model. A lease of 2 s lasted 20 s.

## Cause

No write may follow an unapplied change of the policy, so a tick skipped the expiries and their clock while one was pending.

## Fix

An expiry waits in the queue of the other writes, which starts before the next change.

## Test

`AdmissionTest.LeaseExpiresWhileThePolicyKeepsChanging`.

## Cost

None.
