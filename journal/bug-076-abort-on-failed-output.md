# Bug 76: `seqlink` aborts if its output cannot be written

Found by the testers of the operator's tools and of clients, each, a model.

## How it showed

Status 134 on a full disk, also after an applied `cas`. `pipe receive` aborted when its standard error was closed.

## Cause

`fmt::print` throws when the write fails.

## Fix

Every command of `seqlink` writes through two functions that do not throw. A command that changes the cluster keeps the status of its
change, also if its output is a closed pipe. A successful query whose output fails exits with 1.

## Test

`test_failed_output.py` and `test_receiver_continues_if_its_standard_error_is_closed` fail on 0.3.0. Both scripts pass.
