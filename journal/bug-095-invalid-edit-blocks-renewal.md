# Bug 95: an invalid edit blocks every certificate renewal

Found by the tester of guards, a model.

## How it showed

After a misspelled key, a renewal was neither loaded nor logged.

## Cause

The file and the credentials loaded in one step.

## Fix

They load and report independently. The credentials come from the directory of the latest valid file.

## Test

`test_invalid_edit_does_not_block_a_renewal` in `test_configuration.py` fails on 0.3.0. The tester's script passes.
