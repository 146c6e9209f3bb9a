# Python's `ClusterClient.replace_credentials` skips the monitors

Found by a tester of 0.5.0, a model. After the old certificate's revocation, the store refused the client and its map stopped.

## Cause

The class inherited the method of `Messenger`.

## Fix

The method calls `ClusterClient::replace_credentials` if there is one.

## Test

`test_python_identity.py`: `test_replaced_credentials_also_serve_the_store`.

## Cost

None.
