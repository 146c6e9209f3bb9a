# Confirmations, deferred sends and calls

## Problem

A 0.1.0 `DeliveryToken` confirmed its message when it was destroyed. Clearing a work queue, or an exception in a
worker, confirmed 100 of 100 unprocessed messages. Each forwarding handler also wrote its own pause, retry and resume.

## Decisions

| Choice | Rejected | Reason |
| --- | --- | --- |
| A dropped confirmation resets the session | Abort; never confirm | The library must not abort its host, and a missing confirmation would stall the channel permanently |
| `Delivery` is not movable, and has no token | The same types with a new destructor | Old code would compile and then reset sessions |
| `DeferredConfirmation` is copyable | Move-only | `std::function` needs copyable captures, and the calls to two replicas share one request |
| Only `confirm` confirms | `reply` confirms too | A reply can precede `fdatasync` |
| The target's reset notice lists a deferred message | Resetting the source too | The result equals that of a message that was accepted just before the reset, and resets do not propagate |
| `send` does not overtake deferred messages | Independent order | `flush` can wait for them, and new work cannot starve replies |
| One timer for the calls of a session | A task for each call | A reply needs no access to the loop's task queue |
| Python gets call results and timers as events | Callbacks | No library thread takes the GIL |

A message carries a 64-bit tag: twice the call's identifier, plus 1 for a reply.
The tag is cleared in deliveries and reset notices, so a forwarded or resent message cannot complete another call.

Deferral alone does not prevent deadlock. On the shared budget of 0.1.0, the test of five overloaded nodes that are
each client, primary and replica stalled until its 90 s timeout. It passes with a reserve for each channel.

In 0.2.0, deferred messages counted against no limit, and a deferred call outlived its timeout.
[Ending one call](ending-one-call.md) has what replaced that.
