# A second rise of a long round trip throttles a session

Found by reading the fix of [bug 773](bug-773-overloaded-link-never-reconnects.md), which introduced it.

**Symptom.** A path becomes over 400 ms longer, and later another 100 to 400 ms, to 600 ms or more in all. Each session on it then sent 8 KiB in a round trip, for as long as that delay lasted.

**Cause.** `ReplayLimiter` accepted a second standing delay only if it was 400 ms above the first. A smaller rise looks like the queue of another limited connection, and accepting those would lengthen
a shared queue without end ([congested-paths.md](congested-paths.md)).

**Fix.** Only an outage [starts the limit](bug-794-longer-path-throttles-a-busy-session.md) now. For that case, the limiter also accepts a delay that varies by at most 100 ms in each of four periods, while the connection stays slow. A queue of limited connections is seldom that constant: each grows until
it exceeds its standing delay, and then shrinks. The session is throttled for those periods, about 12 s at a round trip of 1 s. A delay that varies by more is still not accepted.

| Option | Backlog after 21 pairs of rises | Queue of 23 overloaded connections on a path that became 600 ms longer: mean, maximum |
| --- | --- | --- |
| Before | 5.9 to 7.0 MB in 16 of them | 0.51 s, 0.84 s |
| The minimum delay of four slow periods, however it varies | At most 0.25 MB | Rose to 1.0 s, 1.8 s. The same with eight periods, or with 50 ms less |
| Four periods with a constant delay (chosen) | At most 0.3 MB | 0.51 s, 1.2 s over 3,000 s. Without the socket rule of [bug 794](bug-794-longer-path-throttles-a-busy-session.md), one run reached 1.5 s |

All figures are from the session simulator, while a long delay still started the limit. Nine other links with 3 to 23 connections kept their mean queue within 40 ms over 300 to 500 s.

**Test.** `ReplayProgressTest.PathThatBecomesLongerTwiceCarriesItsLoad`. `OverloadedLinkTest.QueueDoesNotGrowWithTheDurationOfTheOverload` guards the other side.
