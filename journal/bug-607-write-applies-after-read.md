# A write applied after the read that had shown its absence

Found by a tester of 0.5.0, a model. A paused follower forwarded it late: 7 to 9 of about 20 failed writes in each run.

## Cause

Only the client's next write cancelled a write with an unknown outcome, and a read did not.

## Fix

Every later request waits for a cancellation. See [late writes](late-writes.md).

## Test

`DelayedRequestTest.WriteThatTimedOutDoesNotApplyAfterAReadOfItsClient`, `AdminRetryTest.CancelledChangeDoesNotApply` and `AdmissionTest.FencedClientCanCancelItsWrites`.

## Cost

The first read after `outcome_unknown` waits for one commit, so it fails while no write can commit. Cancelling a map change creates an epoch.
