# Bug 111: `kv cas --delete=false` deletes the key

Found by the testers of clients' histories and of runbooks, each, a model.

## How it showed

`--delete=false` deleted the key, `--if-absent=false` created it, and `kv list ++` listed every key.

## Cause

CLI11 accepts a value for a flag, and the commands counted occurrences. It also takes `++` as the end of a subcommand.

## Fix

The shared parser removes a flag whose value is false, for every command, and refuses `++` before `--`.

## Test

`test_arguments.py` fails on 0.3.0. Both testers' scripts pass.
