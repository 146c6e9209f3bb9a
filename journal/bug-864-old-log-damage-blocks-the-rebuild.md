# Bug 864: damage in a log entry that no rebuild needs blocked the rebuild

**Found by** a tester of the operator's tools, a model. Release 0.5.0 has no checkpoint.

**Symptom.** The only monitor had one damaged record in its store, and one in its log before the checkpoint. The key stayed unreadable, and `status` advised a restore, although a restart repaired both.

**Cause.** The rebuild waited for an intact log, and the log's repair for an intact store.

**Fix.** The monitor tries the rebuild from its checkpoint, because the replay checks each entry. If that meets the damage, it waits until a verification finds the log intact ([bug 888](bug-888-failed-replay-blocks-later-rebuilds.md)), and does not blame the checkpoint.
While the log is damaged, writes still get their trial.

**Tests.** `OnlyVoterTest`.

**Cost.** One failed attempt, which pauses the store, if the damaged entry follows the checkpoint.
