# A forked child reads an empty map and blocklist

Found by a tester of 0.5.0, a model. In a `multiprocessing` worker, `is_blocklisted` was false for a fenced client.

## Cause

The map's accessors return defaults in a child, which may not take the map's mutex, and neither binding checked.

## Fix

Python raises `used_after_fork`, and the C functions with a status return it. `is_blocklisted` of C and C++ has no error result, and is true in a
child. The other C++ accessors still show no map, with epoch 0.

## Test

`test_python_identity.py`: `test_forked_child_cannot_read_the_map_of_its_parent`. The C scenario `fork`.
`ClientCallbackTest.ForkedChildCountsEveryClientAsBlocklisted`.

## Cost

None.
