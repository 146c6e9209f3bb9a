# Bug 709: a daemon without `on_map_change` aborted after a notice

Found by a tester of 0.5.0. If the daemon's entry changed while `on_joined`, `on_marked_down` or `on_retired` ran, it ended with `std::bad_function_call`. It was a regression of 0.5.0.

**Cause.** After a notice, `repeat_map_change` reports the daemon's entry again, and did not check that there is a handler.

**Fix.** It checks that. No cost.

**Test.** `MapUpdatesTest.EntryOfADaemonWithoutAMapChangeHandlerChangesDuringANotice`.
