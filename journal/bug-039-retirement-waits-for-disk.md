# Bug 39: with a hung disk, a retired daemon called itself up

**Found by** the tester of the cluster library, a model.

**Cause.** The protocol's thread stored the next incarnation before it ended the current one. `end_incarnation` also waited for the mutex that a write holds.

**Fix.** The write runs on a thread of its own. If it takes over 500 ms, the incarnation ends without it, as after a failed write, and the agent
collects the result later. The report suggested ending it first in every case. But `open_session` fails between two incarnations, and programs
call it in `on_reset` and `on_retired`.

**Test.** `RetirementTakesEffectWhileTheDiskHangsAndTheNextBootFollowsItsRecovery`.

**Shutdown.** It waited for a write that hangs, because a successor must not start before that write ends. The write's thread now shares the directory's lock,
and `shutdown` leaves it behind after 2 s (`ShutdownEndsWhileTheDiskHangsAndTheDirectoryStaysLocked`). That test failed in its first run, because the destructor also waited for the save of the
member list. That now ends after 5 s (`DestructorEndsWhileTheSaveOfTheMemberListHangs`). See also [bug 130](bug-130-no-session-between-incarnations.md).
