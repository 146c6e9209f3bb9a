# Bug 874: opposite changes of a daemon shared an epoch

**Found by** a tester, a model. Release 0.5.0 has it too.

**Symptom.** Two administrators ran `daemon hold` and `daemon release` at the same time. In 2 or 3 of about 90 epochs both printed the same epoch, which showed only one of the two states.

**Cause.** One proposal answered both calls. The fix of bug 815 had postponed only the second change of a map value or of a blocklist entry. Maintenance and the timers had the same defect.

**Fix.** A change waits for the next proposal if this one answers a different request about the same daemon, host or timer (`requested_states.h`). Later requests about that subject wait behind it, so the order of arrival stays.

**Tests.** `EpochOfEachReplyShowsItsChangeAlthoughAnOppositeOneIsConcurrent` fails without the fix.
`AdminRetryTest.CopyInTheSameProposalChangesNothing` required a start and an end of the maintenance to share a proposal, which is this bug. `CopiesThatWaitTogetherChangeNothing` replaces it, with the same final state and a check of each reply's epoch.

**Cost.** The second change of such a race takes one more epoch. Changes of different subjects, and equal ones, still share one.
