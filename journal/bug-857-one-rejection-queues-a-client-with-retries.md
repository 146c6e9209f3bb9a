# Bug 857: one rejection queued a client among the retries (partly open)

Found by the session simulator, in seeds 81327, 102068, 406565 and 4108857.

**Symptom.** A client whose large writes go to a stuck and a healthy replica in turn got no reply for up to 1.5 s.

**Cause.** Sessions whose last answer was a rejection wait for the inbox in a queue of their own, without passes. In seed 4108857, that queue got a tenth of the turns. One rejection put the client there,
so its next write waited for a round of all retries, and a second replica's pause came on top.

**Fix.** The first rejection after a reply puts a session among those without an answer. Only the next one puts it among the retries.

Of the first 1,500,000 seeds, 848 have such writes of the maximum size from 24 clients:

| Version | Gaps above 1 s and one round of turns |
| --- | ---: |
| Before | 18 |
| Three rejections count as replies | 2 |
| Three rejections count as no answer | 2 |
| One counts as no answer, which was kept | 3 |

Each tolerated rejection is one more turn of every stuck client beside the healthy ones, so the smallest number was kept. With 100 clients of which 98 write only to stuck replicas, the healthy ones' longest wait
averaged 843 ms before and 839 ms after, over 24 seeds. Three cases of the isolation matrix with retries of 4 and 16 MiB passed before and after, on four busy cores: 0.87, 0.70 and 1.49 s, against 0.87, 0.88 and 0.99 s.

**Test.** `RejectedClientTest`, with seeds 81327, 406565 and 4108857 among others. All five failed before.

**Open.** Seeds 29500, 102068, 888645 and 1485531 still have gaps of 1.15 to 1.5 s or more. The first two have small writes. They are not diagnosed.
`RejectedClientKnownIssueTest` is the expected failure, now with seed 29500.
