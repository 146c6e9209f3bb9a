# Bug 881: two Python programs that exchange batches blocked each other in `send`

Found by a tester, a model. A regression from the fix of [bug 693](bug-693-send-wait-queues-a-minute.md).

**Symptom.** Both send 300 messages, and then handle the other's for 10 ms each. The sends took up to 5.8 s, against 0.01 s with release 0.5.0.

**Cause.** Python's `send` had the limit of `send_wait`, which assumes that a thread loses nothing by waiting. A program's only thread loses the work that its peer has sent, and so stops that peer too.

**Fix.** The thread that last called `receive` gets the limit of C++'s `send` while the peer's events wait for it: 16 unconfirmed messages for each event. In 8 runs of the tester's script, no round's sends took over 0.03 s.

| Attempt | Result |
| --- | --- |
| Only after 150 ms without a confirmation | Up to 6.6 s. A peer that handles messages paces the sender too, so the two programs took turns |
| The events are checked every 100 ms | Over 2 s in 6 of 8 runs. One program started to receive first, and its late progress capped the other's window |

**Cost.** A thread that receives, and leaves an answer to each of its messages queued on the same channel, gets the long queue and the waits of [bug 900](bug-900-replies-remove-the-limit-of-python-send.md).
Programs that send around a ring of three or more still wait for a stall to raise their limits.

**Test.** `test_send_of_the_receiving_thread_does_not_wait_while_its_peer_has_sent_work` fails without the fix.
