# `seqlink lock` rewrites its program's arguments

Found by a tester of 0.5.0, a model. `seqlink lock K -- rm '[a,b]'` removed `a` and `b`.

## Cause

CLI11 expands `[a,b]` for every option with several values, and has no setting against it. The lists of names, hosts and addresses of the other
commands had the same fault.

## Fix

`parse_command_line` appends a null byte to each argument that ends with `]`, and every option removes it. That covers all commands and programs that
use it. Cutting the arguments off at `--` would have repaired only `lock`.

## Test

`test_lock_program.py`: `test_program_gets_its_arguments_unchanged`. `test_arguments.py`: `test_brackets_make_no_list`.

## Cost

None.
