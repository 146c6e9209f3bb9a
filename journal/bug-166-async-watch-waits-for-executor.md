# One paused peer stopped `wait_for_change_async`

**Found by** the tester of clients, a model.

**Symptom.** Beside 40 tasks in `to_thread(session.flush)` for a paused server, a watch on healthy monitors returned a change after 14.0 s.

**Cause.** The watch waited in the default executor, which those flushes had filled. [Bug 13](bug-013-silent-exits.md) had fixed the same mistake only in `async with`.

**Fix.** Each wait has a thread of its own. Nothing else in the module uses the default executor.

**Test.** `test_watch_does_not_need_the_default_executor` in `test_python_interruptions.py` failed before. The tester's watch returns after 0.0 s.

**Cost.** One thread start for each call that finds no change ready, not measured.
