# A monitor with closed standard streams gave their numbers to its files

**Found by** a tester, a model, from reading.

**Symptom.** Started with descriptors 0 to 2 closed, a monitor opened its lock, its write marker and the store's files under those numbers, so log lines went to one of them.
An offline command whose summary could not be written exited with 0.

**Cause.** Only `seqlink` reserved the standard descriptors and checked its output.

**Fix.** `seqlink-monitor` uses the same two functions.

**Tests.** `test_closed_standard_streams_are_not_replaced_by_files_of_the_disk` and `test_failed_output_of_an_offline_command_is_an_error` fail on 0.3.0.

**Cost.** None.
