# Small writes starved every write above 16 KiB

Found by a tester of 0.5.0, a model.

## Cause

A staged write was proposed only below 4 MiB of all pending writes, and small ones are admitted up to 32 MiB.

## Fix

Only large writes count toward those 4 MiB, and the limit of the small ones does not refuse a write that has been staged.

## Test

`AdmissionTest.LargeWriteEntersTheLogBesideMegabytesOfSmallOnes`.

## Cost

None.
