# Bug 99: no warning at a descriptor limit that admits too few daemons

Found by the tester of guards, a model.

## How it showed

With 4,096 descriptors, session 1,281 was refused, and the monitor had not warned.

## Cause

The warning counted one descriptor for each daemon. Daemons get 10/16 of the limit after a reserve.

## Fix

The limit is computed beside that division: 6,400 for 2,400 daemons.

## Test

`test_monitor_warns_of_a_descriptor_limit_below_its_daemons_share` in `test_configuration.py` fails on 0.3.0. The tester's script passes.
