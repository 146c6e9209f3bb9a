# Bug 96: the expiry warning stops after `replace-authority prepare`

Found by the tester of guards, a model.

## How it showed

No warning came 10 days before the issuing authority's end.

## Cause

It took the latest expiry of any trusted authority, and ignored intermediates.

## Fix

It follows the signatures from the process's certificate, and takes the earliest expiry on that chain.

## Test

`test_expiry_warning_follows_the_issuing_authority` in `test_configuration.py` fails on 0.3.0. The tester's script passes.
