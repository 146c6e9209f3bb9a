# Light traffic beside a flood

**Problem.** Every flooded peer had a time slice in each round. A message on another channel waited for the rest of one round until it was read, and for most of the next until its peer's turn.

| Option | Verdict |
| --- | --- |
| Poll in the middle of a round, while some channel has a small share | Rejected by reasoning: it needs a threshold, and the poll belongs to the shard's driver |
| Peers with a backlog take turns across rounds, and their other channels count as new events | Kept. It also replaces the extra slices |

One of 17 daemons got twice its capacity, with handlers of 100 us, on three cores of a busy machine. All sent light traffic to all, so an eighth of it involved that daemon. One run each:

| | Light p99, ms | Without the flood, ms | The flood's goodput, 1/s |
| --- | --- | --- | --- |
| Before | 28.3 | 2.5 | 9,000 |
| After | 2.4 | 1.3 | 8,100 |

**Test.** `DispatchRoundTest.MessageOnAnotherChannelDoesNotWaitForEveryFloodedPeer`.

**Cost.** The flooded loop polls after each slice, so it reads fewer messages in a system call.

`workloads/other-channel.toml` floods every daemon. On 16 cores that compilers shared, its light p50 fell from 19.4 to about 4 ms. The p99 was 115 ms before, and 105, 42 and 20 ms after,
against 1 to 4 ms without the flood. In the last two runs it was 15 to 23 ms after the flood's first second. That tail is not diagnosed, and misses the aim of five times the quiet value.
