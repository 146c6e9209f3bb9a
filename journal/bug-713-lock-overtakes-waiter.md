# `acquire_lock` overtakes a waiter that queues during the call

Found by the outside check of 0.5.0, by a model. Exclusion held. The manual and the audit's check `waiter_overtaken` were then narrowed.

## Cause

A caller listed the queue, and then committed without having joined it.

## Fix

See [the state machine](lock-state-machine.md). Every caller queues first. The check is strict again: the batch that creates the lock's key deletes
the oldest waiter's.

## Test

`LockFaultTest.CallerOfAFreeLockIsAheadOfAWaiterThatQueuesBeforeItsCommit`, and the audit's `check_lock_order`.

## Cost

A free lock takes two commits instead of one. A watch of the lock's prefix sees a waiter's key each time.
