# Bug 101: a non-ASCII authority name makes `/metrics` invalid

Found by the tester of guards, a model.

## How it showed

A T61String name appeared as Latin-1 bytes.

## Cause

`X509_NAME_get_text_by_NID` copies raw bytes, and truncates them.

## Fix

`ASN1_STRING_to_UTF8` converts every string type.

## Test

`test_metrics_have_an_authority_name_in_utf8` in `test_configuration.py` fails on 0.3.0. The tester's script passes.
