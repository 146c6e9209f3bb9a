# Bug 97: an interrupted `replace-authority finish` cannot be repeated

Found by the tester of guards, a model.

## How it showed

After a kill, `finish` asked for `activate`, and `prepare` for `finish`.

## Cause

The step deleted the marker of the activation before the rest of its directory.

## Fix

It writes the marker `finished` before it deletes anything. With that marker, `finish` only completes the deletion, and `prepare` starts
with a new key. A directory that 0.3.0 left is recognized by its bundle.

The first attempt renamed the directory and emptied it. It worked, with more code.

## Test

`test_interrupted_finish_can_be_repeated` in `test_configuration.py` fails on 0.3.0. The tester's script passes.
