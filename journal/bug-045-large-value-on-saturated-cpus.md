# Bug 45: a large value on saturated CPUs makes watches return `unavailable`

Found by the auditor of 0.3.0, a model.

## How it showed

`scripts/audit.sh storm` failed on seeds 1 and 2: a value of 3 to 16 MiB stopped commits for 3 s.

## Cause

Not established. A value of 3.2 MB moved at 1 MB/s, which fits the limit on bulk reads of bug 70.

## Fix

None of its own. The fixes of bugs 70, 102 and 110 are on its path.

## Test

None of its own. That audit passed once on each of the two seeds, on two cores of a busy machine. An earlier run of seed 1 failed for
other reasons: a regression of bug 38, and four `late_on_writable`, which did not recur and were not diagnosed.
