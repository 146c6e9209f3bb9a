# Bug 17: `replicated_log`: a second primary's first entries are skipped

Found by the tester of clients, a model.

## How it showed

A second primary exited with 0, and the replica lacked 100 of its 300 entries.

## Cause

The primary recognized another log only by a length above its own.

## Fix

Each run has a random log ID, in every header. A replica keeps the log of its first entry, and confirms no entry of another. A primary that
finds another log exits with 1. So does one that cannot read its input.

## Test

`test_replicated_log_refuses_a_second_primary` in `test_examples.py` fails on 0.3.0. The tester's script passes.
