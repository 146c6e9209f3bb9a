# Learned addresses replace correct configured ones

Found by a tester of 0.5.0, a model. While all monitors moved, a directory sent each running daemon back to the old addresses, permanently.

## Cause

That of [bug 711](bug-711-saved-directory-hides-configured-monitors.md).

## Fix

The same.

## Test

That bug's tests, which include a daemon.

## Cost

None.
