# Bug 960: a smaller disk overflows when its monitor catches up

**Open.** Found by `SpaceScenarioTest.NoBurstOrElectionFillsADisk`, when it restarted the only monitor with a small disk.

**Cause.** The leader ignores a silent member's free space. That member then receives entries that it cannot hold, and exits as in release 0.5.1. No write is lost, and the others continue.

**Why it stays.** Counting a silent member would let one failure stop the writes. A follower that refuses the entries would stay behind forever, and hold the leader's credit meanwhile.
Either way the operator must enlarge that disk.

**Test.** `SpaceKnownIssueTest.SmallerDiskSurvivesTheEntriesOfItsAbsence` is the expected failure.
