# Administrators had a lease quota that could not be raised

Found by a tester of 0.5.0, a model.

## Cause

An administrator's proposal had no `max_leases`, and the state machine then applies the default.

## Fix

The leader sets the cluster's limit there, which monitors of 0.5.0 apply too.

## Test

`AdministratorLeaseTest.AdministratorExceedsTheDefaultLeaseQuota`.

## Cost

None.
