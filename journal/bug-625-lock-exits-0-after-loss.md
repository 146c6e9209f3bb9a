# `seqlink lock` exits with 0 after a loss

Found by a tester of 0.5.0, a model. An operator deleted the key, another holder ran, and the first program ended before the next renewal.

## Cause

The command relied on the last renewal, which is up to a third of the TTL old.

## Fix

It reads the key before the release, and compares the version with its token. The revocation's count of deleted keys would save that read, but
`Lock::release` would need another result.

## Test

`test_lock_program.py`: `test_loss_since_the_last_renewal_gives_exit_status_1`.

## Cost

One read for each command.
