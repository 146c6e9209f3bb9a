# Bug 160: a paced replay never ended after its path had become longer

**Found by** the tester of the core, a model.

**Symptom.** A host's round-trip time rises to 250 ms, and it is then cut off for 7 s. 30 s later its session still replays 4 KiB in each round trip, with a growing delay of 35 s.

**Cause.** A batch was late after 200 ms and twice the shortest handshake in the `Peer`'s lifetime. So every batch was late, and had the minimum size.

**Fix.** Each connection has its own shortest round trip, over its handshake and its batches. That replaces the lifetime minimum once it looks like the path's and not like a queue's: the handshake took at most 1.25 times as long, and
three quarters of the batches of 3 s at most 1.5 times.

The risk is to take a queue for a longer path. `ReplayTest` shows that, with its 12 cases or with 20 seeds for 120:

| Rule | Failed cases | The tester's script at 150 ms |
| --- | --- | --- |
| Before | 0 of 120 | Fails |
| The latest handshake, at once | 3 of 12 | |
| After 3 s in which every batch is late | 1 of 12 | |
| After 3 s in which the backlog grows | 1 of 120 | |
| Every batch within 1.5 times | 0 of 120 | Fails |
| Three quarters within 1.5 times | 4 of 120 | Passes |
| Three quarters within 1.25 times | 0 of 120 | Fails |
| The last rule, or the chosen one | 2 of 120 | Passes |
| Three quarters within 1.5 times, and the handshake within 1.25 times (chosen) | 0 of 120 | Passes |

The rule was chosen on those 120 cases, so they do not validate it independently.

**Test.** `ReplayProgressTest.PathThatHasBecomeLongerDoesNotCountAsCongested` failed before.

**Limits.** The replay is slow for its first 3 s or more: at 600 ms it took over 10 s. It stays slow if the path becomes longer after the handshake, if the handshake was delayed, or if the delay varies widely.
`ReplayKnownIssueTest` has an expected failure for each.

**Later.** [One limit for each connection](replay-pacing.md#one-limit-for-each-connection) replaced these rules, and those three cases are ordinary tests. A path that becomes
over 400 ms longer during a replay still counts as congested. Its backlog then shrinks at the minimum rate, and the limit ends after 120 s.
