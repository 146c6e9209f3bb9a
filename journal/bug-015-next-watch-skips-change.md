# Bug 15: Ctrl-C in `next(watch)` skips a change

Found by the tester of membership leads, a model.

## How it showed

35 to 46 of 100 interrupts left a gap.

## Cause

The interpreter runs signal handlers when the builtin `next` returns. If one raises, it destroys the result, which the watch had already
given up.

## Fix

The classes of changes and events have their own `tp_dealloc`. If the latest result is destroyed while an exception is pending, and the
calling frame is still at the instruction that made the call, the program never had it, so it returns to the front of its queue.

## Rejected by reasoning

- Removing `Watch.__next__` breaks the guide's own form.
- Restoring every change that is destroyed unread repeats one that the program skips on purpose.
- Testing only for a pending exception repeats a change that the program passed to a failing function.

## Test

`test_interrupted_next_of_a_watch_skips_no_change` in `test_python_interruptions.py` fails on 0.3.0.
`test_change_that_the_program_discards_is_not_repeated` guards the other direction. The tester's script, unchanged: 0 gaps in 100
interrupts.

## What the tester of this fix found

The first version repeated a message without end in `map(zlib.decompress, iter(receive, None))`, where a C function fails within the calling
instruction, and where a later frame had the same address and offset. The test is now the exception's traceback, whose first entry is that
frame and instruction only if the result was on its stack, and it compares the code object too:
`test_event_on_which_a_c_function_fails_is_not_repeated`.
