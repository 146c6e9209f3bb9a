# Bug 18: `replicated_log`: a replica confirms entries that it could not write

Found by the tester of clients, a model.

## How it showed

On a full disk, the replica held 12,773 of 100,000 entries, and the primary exited with 0.

## Cause

The handler ignored the state of `std::cout`.

## Fix

The replica exits in the handler, which leaves the entry unconfirmed. The primary waits for its restart, and repairs it.

## Test

`test_replicated_log_does_not_confirm_a_failed_write` in `test_examples.py` fails on 0.3.0. The tester's script passes.
