# `kv watch --limit` exits inside a batch

Found by a tester of 0.5.0, a model. A loop that resumed from the last printed version missed the deletion of 2 of 3 leased keys.

## Cause

The command counted changes, and ignored `is_last_in_batch`.

## Fix

It finishes the batch.

## Test

`LeaseTest.WatchCommandWithALimitPrintsTheWholeBatch`.

## Cost

It can print more lines than `--limit`.
