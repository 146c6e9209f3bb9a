# Writes under another prefix cancelled a watch with a full buffer

**Found by** the tester of histories, a model.

**Symptom.** A watch held one unread change of 1 MiB while 420 MiB were written elsewhere. It ended with `not_found`, although it had
missed nothing.

**Cause.** With a full buffer, a watch had no request pending, so nothing advanced its version.

**Fix.** It keeps a request with `stops_before_change`, which advances to the version before its next change and returns no entry.

**Test.** `WatchTest.WatchWithAFullBufferAdvancesToItsNextChange`.

**Cost.** One more round trip when a slow reader's buffer drains.

**Limit.** A client that is paused or cut off has no request either. If the log and the index of recent keys pass its version
meanwhile, nothing can show that no key under its prefix was written and deleted, so the watch is still cancelled.
