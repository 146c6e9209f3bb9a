# One paused peer stopped `wait_for_change_async`

**Found by** the tester of clients, a model.

**Symptom.** Beside 40 tasks in `to_thread(session.flush)` for a paused server, a watch on healthy monitors returned a change after 14.0 s.

**Cause.** The watch waited in the default executor, which those flushes had filled. [Bug 13](bug-013-silent-exits.md) had fixed the same mistake only in `async with`.

**Fix.** Each wait has a thread of its own. Nothing else in the module uses the default executor.

**Test.** `test_watch_does_not_need_the_default_executor` in `test_python_interruptions.py` failed before. The tester's watch returns after 0.0 s.

**Cost.** One thread start for each call that finds no change ready, not measured.

## A regression: idle watches blocked the event loop

**Found by** the tester of these fixes, a model.

The second fix of bug 164 started a thread every 0.1 s, and `Thread.start` blocks until that thread has had the GIL. With 10 watches and a computing thread, `sleep(0.01)` took 96 to 124 ms.
One thread now polls until a change, an error, a cancellation or the loop's close. It is a daemon thread, because a task that stays pending would otherwise prevent the exit.
`test_idle_async_watch_starts_one_thread_and_does_not_delay_the_exit` failed before.

**A second regression,** from the tester of the final fixes, a model. The thread of a wait that was pending at the exit kept the program's globals alive, so an unclosed file lost its buffer.
An `atexit` handler now ends and joins those threads, which delays the exit by up to 0.1 s. `test_pending_async_watch_does_not_prevent_the_finalization_of_globals` failed before.
The next tester, a model, showed that a later exit handler that runs the event loop started the thread again. Such a wait now polls without one, which the test's second case checks.
