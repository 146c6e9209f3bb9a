# Bug 931: the machine sampler crashes when a process ends

**Symptom.** `benchmarks/time_table/sample_machine.py` stopped with `FileNotFoundError` during runs with restarts, so the time table lacked that machine.

**Cause.** It caught the error of reading a thread's files, but `Path.glob` itself raises one if `/proc/PID/task` disappears between the listing of `/proc` and its own.

**Fix.** `glob.iglob` skips a directory that it cannot list. An empty `schedstat` of an ending thread is skipped too.

**Test.** `tests/integration/bench/test_sample_machine.py` lets one listing fail. It fails with `Path.glob`.
