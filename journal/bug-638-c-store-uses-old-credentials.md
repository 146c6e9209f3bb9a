# A C daemon's first store request uses the credentials of its start

Found by a tester of 0.5.0, a model. After a renewal and a revocation, that request failed with `permission_denied`.

## Cause

The store's client is created at the first request, from the saved configuration.

## Fix

It first reloads the credentials and the monitors' addresses, by the rules of the periodic reload. Creating the client at the start (argued) would
cost every daemon a second session.

## Test

`test_c_api.py`: `test_first_request_of_a_daemon_uses_its_renewed_credentials`.

## Cost

The first request reads four small files.
