# A name deleted its leased keys after the removal of its grant

Found by a tester of 0.5.0, a model.

## Cause

A revocation names no key, so the leader checked no grant, and the state machine checked only the owner.

## Fix

The leader logs the name's writable prefixes with the revocation, and the state machine refuses it unless they cover every key. This needs feature version 3.
Reading the policy in the state machine would parse up to 1 MiB for each release of a lock.

An expiry and a renewal need no grant: they follow from the write that the grant allowed.

## Test

`AdmissionTest.RevocationOfALeaseNeedsTheGrantsOfItsKeys`.

## Cost

The entry of a revocation grows by those prefixes.
