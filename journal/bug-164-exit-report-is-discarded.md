# The report of lost messages was discarded at a program's end

**Found by** the tester of clients, a model.

**Symptom.** With a global `Messenger`, 131 to 180 of 200 messages arrived, with exit status 0 and no output, if the program had its own log formatter or `sys.excepthook`, or was a worker of a `ProcessPoolExecutor`.

**Cause.** Such references keep the globals alive until the interpreter has set `sys.stderr` to None, and it then discards warnings. A forked worker ends by `os._exit`, which runs no destructor and no exit handler.

**Fix.** During finalization, the report goes directly to standard error. In a worker, the module wraps `multiprocessing.util._flush_std_streams`, the last call before `os._exit`, and closes the remaining messengers there.

**Rejected, by reasoning.** `multiprocessing.util.Finalize` needs no wrapper, but runs before the worker's threads are joined, so it would close a messenger that they still use. A spawned worker is left to the interpreter's end, because its `atexit` handlers may flush.

**Tests.** In `test_python_interruptions.py`, the case `destroyed_after_stderr` of `test_exit_without_an_error_reports_unconfirmed_messages`, and the cases `fork` and `forkserver` of
`test_worker_process_reports_unconfirmed_messages_after_its_last_send`, failed before. The tester's script gets a report in 4 of 4 cases.

**Cost.** Warning filters do not apply to that line. The wrapper depends on private names of `multiprocessing`. A forked worker's end now waits for `shutdown`.

## A regression: a forked worker deadlocked in an import

**Found by** the tester of the Python fixes, a model.

**Symptom.** Workers that were forked while another thread created the first `Messenger` blocked in their own constructor: 63 of 80.

**Cause.** The constructor imported `seqlink._multiprocessing`, and the child inherited that module's import lock without its owner. The first coroutine's import of `seqlink._asyncio` had the same mistake.

**Fix.** `load_submodule` executes both without that lock, and they import only modules that are already loaded. Plain threads replace `ThreadPoolExecutor`, whose first use is an import too.

**Rejected, by reasoning.** Importing both with the package would load asyncio, `ssl` and `multiprocessing` into every program.

**Test.** Both cases of `test_first_use_takes_no_import_lock_that_a_forked_child_could_inherit` failed before.

**Cost.** `import seqlink` imports `typing` and `importlib.util`, and `wait_for_change_async` starts a thread for each 0.1 s that it waits. Neither was measured.

## A regression: the exit abandoned a closing flush

**Found by** the tester of these fixes, a model.

The plain thread inherited `daemon` from the event loop's thread, so 0 of 200 records arrived. The closing flush now has a non-daemon thread.
`test_exit_waits_for_the_closing_flush_of_a_daemon_thread` failed before.
