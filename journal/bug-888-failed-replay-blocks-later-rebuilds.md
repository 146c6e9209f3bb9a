# Bug 888: after one failed replay, the only monitor did not rebuild its store until a restart

**Found by** the tester of the fix of [bug 864](bug-864-old-log-damage-blocks-the-rebuild.md), a model. That fix caused it.

**Cause.** A replay that had met the log's damage ended the attempts, even if that entry later read correctly.

**Fix.** A later verification that finds the log intact allows the next attempt. A damaged disk is verified every minute.

**Test.** `OnlyVoterTest.StoreIsRebuiltOnceAnEntryAfterTheCheckpointReadsAgain`.

**Cost.** None.
