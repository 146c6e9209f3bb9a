# Bug 108: `object_store`: one restarting daemon stops the repair between the others

Found by the tester of clients' histories, a model.

## How it showed

0 of 100 missing objects were repaired in 30 s, while a third daemon restarted every second.

## Cause

Each reset put every name back, and the repair always took the first.

## Fix

Each replica's repair continues after the last name that it checked, and wraps around. A reset only asks for another pass.

The first version still listed all objects at each reset. Under AddressSanitizer that took longer than the interval of the resets, and the test failed.

## Test

`test_object_store_continues_a_repair_after_the_reset_of_another_daemon` in `test_examples.py` fails on 0.3.0. The tester's script passes.
