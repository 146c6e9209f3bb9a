# A forced recovery reused event numbers

Found by a tester of 0.5.0, a model. `events --after` omitted the recovery and a later grant.

## Cause

The number was a counter in the store, so it went back with the store. A restore had the same fault.

## Fix

A new history continues the numbers from its first version. That changes what a log entry does, so it needs feature version 3. A restore always does it.

An event of a kept entry that had not committed keeps its old number, which the lost majority may have used too.

## Test

`EventLogTest.NumbersAfterAForcedRecoveryExceedThoseThatWereGivenUp` and `EventsTest.NameTheAdministratorAndSurviveASyncAndARestore`.

## Cost

The numbers then have 16 digits.
