# One tenant's lists delayed all reads and renewals

Found by a tester of 0.5.0, a model. Another tenant's gets timed out, and its lock ended.

## Cause

All reads waited in one queue for a lane, also those that memory answers.

## Fix

Renewals need no lane and have their own limit. Tenants take turns for the lanes, and a batch has at most 8 lists. See [tenants at the monitors](tenants-at-the-monitors.md).

## Test

`AdmissionTest.ListsOfOneTenantDelayNoRenewalAndAnotherReadByOneBatch`.

## Cost

Small lists share a thread's wake-up in eights, not in 64s.
