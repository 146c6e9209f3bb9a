# A longer path delayed large requests

Found by a tester of the fix of [bug 773](bug-773-overloaded-link-never-reconnects.md), which introduced it.

**Symptom.** After the round trip had risen to 1 s, a client that wrote 100 kB at a time to a monitor completed 7 writes in 45 s instead of 41, and some ended in `outcome_unknown`.

**Cause, fix and test.** Those of [bug 794](bug-794-longer-path-throttles-a-busy-session.md). A sender that waits for each reply has idle round trips, so its window grew even more slowly.

**Failed attempts.** The best attempt to keep the limit completed 16 writes. A simulated sender of one such message at a time did not show the bug, so it has no test of its own.
