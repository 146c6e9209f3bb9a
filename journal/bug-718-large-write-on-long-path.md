# A large write timed out on a long path

Found by a tester, a model. With a round trip of 150 ms, 16 MiB took over 10 s.

## Cause

A burst counted as slow 50 ms after the base round trip. On a long path, each burst for which TCP needs a second round trip exceeds that, so the size kept falling.

## Fix

The target is two round trips, from 50 to 200 ms. The write takes 5.9 and 6.0 s. A limit of 250 ms gave 5.5 and 5.9 s, but with the heartbeat interval it exceeds the shortest election timeout.

**Open:** a distant follower's appends still wait for its transfer, which starts at 4 KiB and takes one round trip for each burst. After 4 MiB at 60 ms, its map is 1.5 s late, and was 2.1 s.
Faster growth was not tried: a token bucket passes the first bursts at once, and the next would then hold a slow link for seconds.

## Test

`BurstSizerTest.BurstsGrowOnALongPath` and `LargeValueScenarioTest.SlowLinkOnALongPathCausesNoElection`. `LargeValueKnownIssueTest` has the open part.

## Cost

On a long path that is also slow, a small write waits for up to 200 ms behind a burst, not 50 ms.
