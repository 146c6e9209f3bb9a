# A second restore issued lower versions than the first

Found by a tester of 0.5.0, a model. The first restore ran within 1 s of a `reinstate`.

## Cause

A new history starts up to some seconds ahead of the clock. The restore took that for a wrong clock and added 12 days or more, and the later one added nothing.

## Fix

If the backup's version is at most 60 s ahead, the restore waits until the clock is 1 s beyond it, and then uses the clock.

Starting ahead of the clock without a wait would only move the problem: a forced recovery of the restored cluster would add the 12 days.

## Test

`OfflineTest.RestoresOfAHistoryThatHasJustStartedIssueRisingVersions`.

## Cost

Such a restore takes about 2 s longer, and at most 61 s.
