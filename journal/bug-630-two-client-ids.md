# Python and `libseqlink.so` give one process two client IDs

Found by a tester of 0.5.0, a model. After a fence of the Python client, a put through the C API committed.

## Cause

Each binary has its own copy of the static random number.

## Fix

Each copy derives the number: SipHash of the process ID, the start time and the PID namespace, with the kernel's `AT_RANDOM` bytes as the key. Without
`/proc`, it is random as before, and the copies differ.

| Option (argued) | Outcome |
| --- | --- |
| One exported symbol | An executable does not export it to a library that it loads later |
| An environment variable | `setenv` is not thread-safe, and programs inherit it |
| `AT_RANDOM` and the process ID alone | A worker would inherit the fence of a dead sibling with the same ID |
| `AT_RANDOM` without a keyed hash | Shows peers the stack protector's value |

## Test

`test_python_identity.py`: `test_module_and_c_library_have_one_client_id`.

## Cost

None.
