# Bug 123: small messages for paused peers keep whole slabs resident

Found by the tester of sessions, a model.

## How it showed

A primary whose write size drifts, with 8 of 40 replicas paused, had 2,665 to 2,778 MiB resident for 83 MiB of queued messages.

## Cause

A slab of 256 KiB was released only when all of its slots were free, and its free slots serve one size class.

## Fix

Once a second, the free pages of each slab with no allocation in the last whole second are discarded, in batches of 16 slabs. A live block
then keeps only the pages that it touches.

## Blocks far below a page

Such a block still keeps its page, as it would on the heap. No placement avoids that. The pool does not know which blocks will stay, and cannot move one, because `Payload::data` is a plain
pointer that any thread may hold. A page has at most 40 blocks of 100 bytes, so for any placement there is a choice of one block in 40 that has a page each.

So the owner of a payload has to replace it. Once a channel's oldest message has been unconfirmed for 3 s, `SendChannel::compact_payloads` copies the payloads and metadata of up to 2 KiB
into one buffer for each 4 KiB of counted memory. That is safe because frames are copied from the queue under the same lock. A failed allocation leaves the messages as they are.
Larger buffers were rejected, because one call that outlives its neighbors keeps its whole buffer.

A sender allocated 24 bursts of 200,000 payloads of 100 to 468 bytes, and sent one in 40 to a stopped process. One run each:

| | Peak resident | Resident 5 s after the last burst | Counted |
| --- | ---: | ---: | ---: |
| Before | 485 MiB | 376 MiB | 45 MiB |
| After | 187 MiB | 83 MiB | 46 MiB |

The cost is one copy of each such payload, for at most 8,192 messages of a channel in one tick. A small payload that several stuck peers shared now exists once for each, as the limit already counted it.
A reset notice returns the copy, which is not aligned.

## The other queues

`PayloadCompactor` now makes the same copy for every message that waits in the library: deferred ones, undispatched ones after a delivery stall of 3 s, and those that a selective ack has overtaken.
Calls end in any order, so overtaken ones are copied again whenever half of them have ended. Each copy starts at a multiple of 16 bytes.
A received payload stays where it is if it must be aligned, or if the application has its own receive buffers.

With one payload of 100 bytes in 40 kept, 200 of them were on 199 pages in the inbox, and on 200 when deferred. Now they are within the tests' bound of 34.

## What remains

The application may hold pointers into a dispatched payload, so the library cannot replace that one, and no placement helps (see above). `SlabPoolKnownIssueTest` is the expected failure.
Charging a page for each small dispatched message was rejected without building it: it would cut the inbox's capacity for small messages to a twelfth, and the application may keep a payload after confirming it anyway.

## Test

`SlabPoolTest.LongLivedBlocksKeepOnlyTheirOwnPagesResident` checks the new function with `mincore`. The tester's script: a peak of 377 MiB
resident, with 183 MiB in the send queues.

Without the copy, `MemoryTest.SmallPayloadsForAStuckPeerKeepAtMostTwiceTheirCostResident` finds 500 payloads on 500 pages, against its bound of 86.
`SendChannelTest.CompactionKeepsPartlyWrittenAndOvertakenMessagesIntact` checks the contents.
`SparsePayloadTest` and `SendChannelTest.CompactionGathersTheCallsThatOutliveTheirNeighbors` fail without the copies in the other queues.
