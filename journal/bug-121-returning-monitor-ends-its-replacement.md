# A returning monitor that cannot serve ends its replacement

Found by the tester of the runbooks, a model. After a forced recovery, the old machine of a replaced monitor got power again. Its process had the higher
incarnation, so the replacement exited with 3, and the old one then stopped as `failed`. The cluster had no quorum.

The cause, the fix and the test are those of [bug 55](bug-055-old-process-ends-its-replacement.md). The replacement is now interrupted for about 1 s, or 30 s if the quorum does not need it, and the old process exits.
