# One Ctrl-C or `timeout` kills `seqlink lock`

Found by a tester of 0.5.0, a model. The program got SIGKILL in its handler, and the lock stayed held.

## Cause

A second signal terminated the command, however soon it followed. `timeout` and a nested lock send two for one request.

## Fix

`lock` and `election join` ignore further signals, since the program gets SIGKILL after 5 s anyway. The other commands, such as `pipe`, ignore them
for 1 s.

## Test

`test_lock_program.py`: `test_second_signal_lets_the_program_finish_and_releases_the_lock`.

## Cost

A second Ctrl-C no longer shortens those 5 s.
