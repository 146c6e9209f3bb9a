# The report of lost messages was discarded at a program's end

**Found by** the tester of clients, a model.

**Symptom.** With a global `Messenger`, 131 to 180 of 200 messages arrived, with exit status 0 and no output, if the program had its own log formatter or `sys.excepthook`, or was a worker of a `ProcessPoolExecutor`.

**Cause.** Such references keep the globals alive until the interpreter has set `sys.stderr` to None, and it then discards warnings. A forked worker ends by `os._exit`, which runs no destructor and no exit handler.

**Fix.** During finalization, the report goes directly to standard error. In a worker, the module wraps `multiprocessing.util._flush_std_streams`, the last call before `os._exit`, and closes the remaining messengers there.

**Rejected, by reasoning.** `multiprocessing.util.Finalize` needs no wrapper, but runs before the worker's threads are joined, so it would close a messenger that they still use. A spawned worker is left to the interpreter's end, because its `atexit` handlers may flush.

**Tests.** In `test_python_interruptions.py`, the case `destroyed_after_stderr` of `test_exit_without_an_error_reports_unconfirmed_messages`, and the cases `fork` and `forkserver` of
`test_worker_process_reports_unconfirmed_messages_after_its_last_send`, failed before. The tester's script gets a report in 4 of 4 cases.

**Cost.** Warning filters do not apply to that line. The wrapper depends on private names of `multiprocessing`. A forked worker's end now waits for `shutdown`.
