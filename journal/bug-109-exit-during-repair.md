# Bug 109: `replicated_log`: the primary exits with 0 during a repair

Found by the tester of clients' histories, a model.

## How it showed

A replica that had finished was restarted. The primary announced its repair, and exited with 0 when it held 215,752 of 300,000 entries.

## Cause

The primary waited for each replica once, in order.

## Fix

It waits for one pass in which every replica has confirmed the log and no session is reset.

## Test

`test_replicated_log_waits_for_the_repair_of_a_finished_replica` in `test_examples.py` fails on 0.3.0. The tester's script passes.
