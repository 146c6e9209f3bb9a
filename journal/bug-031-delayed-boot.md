# Bug 31: the delayed boot of a killed process retires its successor

Found by the tester of membership leads, a model.

## How it showed

A `BOOT` waited 5 s between a follower and the leader. The dead process was then up, and its successor, whose clock was 100 s behind, was
retired.

## Cause

The leader's test for delayed statuses came after `BOOT`.

## Fix

The first rule of [bug 29](bug-029-old-process-retires-replacement.md).

## Test

`DelayedBootDoesNotRetireTheSuccessor` in `boot_test.cc` fails without the fix. The tester's script passes.
