# Bug 100: several invalid values name no line

Found by the tester of guards, a model.

## How it showed

8 of 8 cases named no line, or were accepted.

## Cause

Those values were checked after the file's table was gone. A client skipped its role's table.

## Fix

`make_key_error` finds the line of a value that is refused later. `[admin]` and `[client]` accept no key. The channel maxima and `host` are
checked while loading too.

## Cost

A file with a key in `[admin]` or `[client]`, which had no effect, is refused.

## Test

The 10 cases of `test_invalid_value_names_its_line` in `test_configuration.py` fail on 0.3.0. The tester's script passes.
