# Bug 91: aligned payloads used up to twice the counted memory

Found by the tester of overload, a model: 1,525 MiB resident for 770 MiB in the inbox, with payloads of 4,100 bytes and an alignment of 4,096.

**Cause.** The pool rounds each buffer up to the alignment, and the inbox charged only its size.

**Fix.** The inbox charges the padding. A sender still spends credit by the unpadded size, so the receiver reserves the most that its credit can take: twice its size, because a
payload is larger than its padding. That would not leave room for a maximum-size message. But a `CREDIT_REQUEST` names the cost of the sender's next message, so that message reserves
only one padding. No frame and no sender changes, and neither does a receiver without an alignment.

| Rejected | Reason |
| --- | --- |
| A debt on later grants | Credit that is already granted can still double, so the limit and the room of higher channels would not hold |
| A negotiated cost | Earlier releases would not pay it |
| Packing, and a copy at the dispatch | It is the copy that the setting avoids, and unconfirmed messages stay padded |

**Two errors on the way,** which the simulator found with its new `--alignment`:

- Padding that was reserved and not used counted as active, so the next sender waited for a stall: 10 of the first 3,500 seeds missed P3.
- An odd borrowed byte covered no credit, and was never returned: seed 8534.

**Tests.** `AlignmentTest` counts the padded bytes itself, and replaces the expected failure. Also `AlignedChannelTest` and `AlignedSeedTest`. The script has 808 MiB resident for 775 MiB.
Programs built on 0.2.0, 0.3.0 and this release sent 120,000 messages of up to 2 MiB to an aligned inbox of 32 MiB, with no reset and no protocol error.

**Cost.** With an alignment, a burst needs a round trip for credit from 109 KiB on, not 218 KiB, and a limited window holds half as much credit. Throughput was not measured.
A message within one padding of its channel's maximum payload and metadata is charged only that maximum, which is the room that the watermarks keep.

**A regression, found by a tester of that fix, a model.** An announced message reserved one padding, but the guaranteed share had not grown. Beside a full watermark, a new daemon completed no write of 4 KiB
with a limit of 64 MiB and an alignment of 512, and none of 24 KiB with the default limit and an alignment of 4,096.

Each share above the alignment now has room for one padding. Larger shares alone would exhaust their 1/32 of the limit, and leave the last sessions without one. So an aligned inbox sets 1/48 more aside,
and its watermarks are lower by that: 21 MiB by default. Nothing changes without an alignment. `AlignedShareTest` failed before, for 5 to 1,280 sessions. The tester's script now completes over 700 writes in both forms, each within 0.01 s.
