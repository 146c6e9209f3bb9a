# Bug 616: each failed log repair kept its partial copy

A tester of 0.5.0 started a monitor with a damaged log on a nearly full disk. Each attempt used up the space that had been added.

**Cause.** The failed copy stayed, and the next start kept every readable database beside a damaged one.

**Fix.** A failed copy is removed at once. A start also removes a leftover copy or replay of which the live log can still supply every entry, so a crash loop cannot fill the disk either.

**Test.** `StoreRepairTest.InterruptedRepairsLeaveNoCopiesBehind`.
