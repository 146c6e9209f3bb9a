# Bug 29: a resumed daemon boots by itself and retires its replacement

Found by the tester of the cluster library, a model.

## How it showed

A paused machine resumed. Its lagging follower showed the old `down_timeout`, the daemon booted again, and the replacement was retired
within 15 ms.

## Cause

The leader accepted `BOOT` by its incarnation alone, and a booting agent took any later entry as a reason for a higher incarnation.

## Fix

Two rules, which bugs 30 and 31 share:

- The leader accepts `BOOT` only with a `map_epoch` that includes the entry's latest change. So the process has seen the entry that it
  replaces.
- The agent decides from that entry. An automatic boot continues only while the entry is its own retirement by `down_timeout`. Otherwise it
  ends with the entry's cause, or with `boot`.

No log entry changes its meaning, and these two rules need no new field. A daemon of an earlier release repeats its `BOOT` with the epoch that it has
received.

## Cost

A boot under a name that the map has takes one more round trip to a monitor. A daemon of an earlier release that restarts under a new leader can take one more status
interval, 1 s. Neither was measured.

## Test

`StaleDownTimeoutDoesNotRetireTheReplacement` and `AutomaticBootThatWaitedForItsDiskDoesNotUndoALaterRetirement` in `boot_test.cc` fail
without the fix. The tester's script passes, and so do 2,000 seeds of the cluster simulator. Two test helpers sent `BOOT` with epoch 0, and
now send the leader's epoch, as a daemon does.
