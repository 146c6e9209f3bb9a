# One tenant's refused prefix deletes stopped all keys

Found by a tester of 0.5.0, a model. 2,000 of them stopped other tenants for 29 to 38 s.

## Cause

Each read 64 MiB on every monitor's only apply thread, and admission counted only the bytes of the request.

## Fix

The log holds transactions that may read 192 MiB in all. The others wait at the leader, where tenants take turns. See [tenants at the monitors](tenants-at-the-monitors.md).

## Test

`AdmissionTest.PrefixDeletesOfOneTenantDelayAnotherByFewOfThem`.

## Cost

At most 3 prefix deletes, or 192 transactions with gets, commit in one round trip.
