# Python loses no event

## Problem

`receive` confirms what it returns, so any path that drops its result loses a message silently. Three did:

- `asyncio.wait_for(asyncio.to_thread(receive), 0.2)`. The thread outlives the timeout, and takes the next message.
- Ctrl-C. The wait ran in slices of 100 ms. A message that arrived after the signal, in the same slice, was returned, and the
  interpreter raised `KeyboardInterrupt` before it stored the result. `Watch` had the same window.
- The end of a `with` block closed the messenger with its send queue full: 0 of 100 messages arrived, with no exception.

## Options

| Option | Result |
| --- | --- |
| Requeue a `Delivery` that is destroyed before any attribute was read | Would cover `to_thread` too. Rejected by reasoning: a program that only counts messages would get the first one forever |
| Confirm at the next `receive` | Rejected by reasoning: a dropped result looks like a processed one |
| Wait without taking, then take and return with no suspension point | Chosen. The coroutines wait on an eventfd, so no thread is involved |
| Run signal handlers after the pop, and restore the events if one raises | Chosen. With a signal each millisecond, the messages lost went from 1,106 in 1,106 interrupts to 5 in 1,167 |
| Also return through a Python function that gets the result by unpacking, after which CPython 3.11 checks no signals | Chosen. None lost. `next(watch)` cannot do this, while a `for` loop needs nothing |

A normal exit of `with`, which includes `sys.exit(0)`, flushes for 30 s, the longest pause that P3 covers. It then raises with every
notice that returns a message and was not received. An exception closes at once, and gets a note.

That broke programs which had handled the failure: after a `flush` or a call that timed out, the exit waited 30 s and raised for the same message. It now skips
a session unless a message was sent after the last outcome of `flush`, or a call's failure has not been received. A `receive` that times out reports nothing
about a sent message, so a program that sends, waits in vain for an answer and exits still gets the exception. Excusing that would let it lose every message silently.

## The queue's bound

Deliveries and replies in the queue are unconfirmed, so the inbox limit counts them. The messages in a reset notice count against
nothing. A server that answers a backlog for one dead client after another would collect one send limit for each, at the tail of its queue.
Counting them would deadlock the thread that both replies and receives. Such a notice and its peer's earlier events therefore move to the
front.

That was not enough for `receive_batch`: with 20 clients that each asked for 100 replies of 16 MiB and read none, the server peaked at
824 MiB with `receive`, and at 4,743 MiB with batches. A batch now has deliveries of one client, and ends with such a notice: 824 MiB.
The bound is two send limits, because one notice can be queued just after the next batch was received.

## Withdrawn calls

C++ holds a channel until the callback returns. Python's equivalent is the handling of the `CallResult`, so the result comes alone in its batch,
and the hold ends at the next `receive`, or when a send on that session would wait for it. A receiving thread that blocks in `send`
behind a result that it has not received would wait forever, and gets `WouldBlockError`.
