# Bug 634: two guides' snippets made a restarted daemon reject every request

**Found by** a tester of 0.5.0.

**Cause.** The handler of the guide to map values stored `changes.epoch`, which after a restart is later than the table's. The fencing guide compares requests with it.

**Fix.** It stores `value.epoch`.

**Test.** `test_daemon_that_starts_in_a_later_epoch_accepts_the_current_table`, whose daemon is compiled from both guides.
