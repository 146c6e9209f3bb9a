# Bug 815: the removal of an absent value returned an epoch that has it

**Found by** a tester, a model, in a recorded history. Release 0.5.0 has the same code.

**Symptom.** One client deleted an absent map value, or unblocked an unlisted client, while another added it. In 1 to 2% of such races both got the epoch of the addition.
A failed condition could likewise name an epoch that meets it.

**Cause.** A call waited for the next proposal only if the current one had changed its key. A call that changes nothing left no trace there.

**Fix.** A change also waits if the proposal already answers a call about its key. Preparations and failing conditions do not wait, so the losers of a race still share one commit.
Answering with the previous epoch was rejected on paper: a repeated request gets the epoch in which its ID was recorded.

**Test.** `MapValuesSimulationTest` now checks the epoch of each reply, and fails with its first seed without the fix.

**Not covered.** Changes of daemons and settings, which are [bug 874](bug-874-hold-and-release-share-an-epoch.md).

**Cost.** The addition in such a race takes one more epoch.
