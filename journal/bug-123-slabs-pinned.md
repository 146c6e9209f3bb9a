# Bug 123: small messages for paused peers keep whole slabs resident

Found by the tester of sessions, a model.

## How it showed

A primary whose write size drifts, with 8 of 40 replicas paused, had 2,665 to 2,778 MiB resident for 83 MiB of queued messages.

## Cause

A slab of 256 KiB was released only when all of its slots were free, and its free slots serve one size class.

## Fix

Once a second, the free pages of each slab with no allocation in the last whole second are discarded, in batches of 16 slabs. A live block
then keeps only the pages that it touches.

## What remains

A block far below a page still keeps its page, as it would on the heap. `SlabPoolKnownIssueTest` is the expected failure.

## Test

`SlabPoolTest.LongLivedBlocksKeepOnlyTheirOwnPagesResident` checks the new function with `mincore`. The tester's script: a peak of 377 MiB
resident, with 183 MiB in the send queues.
