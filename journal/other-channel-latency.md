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
against 1 to 4 ms without the flood. In the last two runs it was 15 to 23 ms after the flood's first second. That missed the aim of five times the quiet value.

## The tail

A trace of every round showed the cause. Three quarters of the rounds took about 0.6 ms. But at times most of the 13 queues ran empty and then filled again together, probably because their limits had fallen together.
Each such peer counted as new and got a full slice, and the backlogs then got as much time again. Rounds of 8 to 16 ms had on average 9 regular turns of 480 us.

Beside a backlog, a regular turn now ends after 100 us and two events, and a turn that starts a backlog earns the other backlogs no time. The two changes were not measured apart.
`other-channel.toml` on 16 quiet cores, seeds 7601 to 7603, both variants at the same time:

| | Light p99, ms | Times the quiet value of 1.6 to 1.7 ms | The flood's goodput |
| --- | --- | --- | --- |
| Before | 22, 23, 25 | 13 to 15 | |
| After | 8.2, 9.1, 6.1 | 4.8, 5.7, 3.6 | 2.4% less |

One event for each short turn was rejected by reasoning: it can be the flood's, and the light message would then wait among the backlogs.
With handlers of 100 us, a round of 13 new peers cannot take much less than 2.6 ms, and a request and its reply each wait for one.
