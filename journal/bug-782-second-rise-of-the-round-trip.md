# A second rise of a long round trip throttles a session

**Open.** Found by reading the fix of [bug 773](bug-773-overloaded-link-never-reconnects.md), which introduced it.

**Symptom.** A path becomes over 400 ms longer, and later another 100 to 400 ms, to 600 ms or more in all. Each session on it then sends 8 KiB in a round trip, for as long as that delay lasts.

**Cause.** `ReplayLimiter` accepts a second standing delay only if it is 400 ms above the first. A smaller rise looks like the queue of another limited connection, and accepting those would lengthen
a shared queue without end ([congested-paths.md](congested-paths.md)).

**Test.** `ReplayKnownIssueTest.PathThatBecomesLongerTwiceCarriesItsLoad`.
