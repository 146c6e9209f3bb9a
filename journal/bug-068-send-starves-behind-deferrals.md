# Bug 68: a send starved behind deferred forwards

Found by the tester of overload, a model: with no fault, a `send_wait` of 100 bytes waited 8.5 s, or timed out after 15 s.

**Cause.** A send was refused while any message of its channel was deferred, and had no position among them.

**Fix.** It gets `on_writable` once the earlier ones are accepted. Its retry has the later ones accepted first, beyond the window, so the order holds.

**Test.** `BacklogTest.SendGetsItsTurnWhileHandlersKeepDeferring`. The script's longest wait is 0.10 s, on CPUs that were 93% busy.

**Cost.** Those calls can no longer be withdrawn, and a queue can exceed its window by one backlog. The tester of sessions, a model, saw that delay a healthy peer's write by 5.4 s, until
[bug 69's passes](bug-069-slow-peers-block-admission.md) landed. A send still waits for the messages that were deferred before it: over 20 s behind 370 MiB for a slow reader.
`BacklogKnownIssueTest.SmallSendDoesNotWaitForTheBacklogOfASlowReader` is the expected failure for that.

## Why the remainder stays

**The message cannot arrive earlier.** A successful deferral has its position in the channel's order, so the backlog has to cross the reader's link first. A fix could only make `send` return earlier.

Giving up that order would not bound the wait either. The accepted messages ahead have sequence numbers, and a window of 146 MiB takes 77 s on 16 Mbit/s.
The wait concerns only that channel of the slow peer's own session, so it delays no healthy peer.

**`send` cannot always return earlier either.** It returns the message's sequence number, and a channel's numbers have no gap. That number depends on how many of the deferred calls before it will be withdrawn, which
a later timeout or `cancel` decides. So a `send` behind deferred calls must wait, overtake them, or have them accepted so that none can be withdrawn. Overtaking breaks the order.

| Attempt, not kept | Result |
| --- | --- |
| A send within the size of the guaranteed share has the whole backlog accepted at once | The expected failure's send succeeds. But accepted messages leave the backlog's bound, so each small send admits another backlog. With one slow reader, 80 reads and 8 sends of 100 bytes, the send queues peaked at 16.8 and 15.8 MiB of 16, and a healthy peer's write waited over 1 s. Without the attempt they stay under 12 MiB, and no write does |
| If no call is deferred, the message joins the deferred ones, and `send` returns its future number | Inconclusive: the simulator's checker stops at the first such send, because a successful `send` is then no accepted message. By reading, `request_confirmation` and the session's status assume the same. It would still wait behind calls and behind a full backlog, so it was not carried further |

`ReadBacklogTest.SmallSendsToASlowReaderStopNoWrite` fails with the first attempt, which passed the other backlog tests.
