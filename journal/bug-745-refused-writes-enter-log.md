# A tenant's refused writes entered the log

A known issue of 0.5.0. They cancelled other clients' lagging watches sooner.

## Cause

Only the state machine knows a tenant's stored bytes.

## Fix

For 60 s after a refusal in the log, the leader first applies that tenant's writes to an overlay of its store, behind a read index. It logs only those that pass. See [tenants at the monitors](tenants-at-the-monitors.md).

## Test

`AdmissionTest.TenantThatExceedsItsQuotaGetsOnlyItsAcceptedWritesIntoTheLog`.

## Cost

In that period, the tenant's writes take a further round trip between the monitors.
