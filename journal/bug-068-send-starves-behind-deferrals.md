# Bug 68: a send starved behind deferred forwards

Found by the tester of overload, a model: with no fault, a `send_wait` of 100 bytes waited 8.5 s, or timed out after 15 s.

**Cause.** A send was refused while any message of its channel was deferred, and had no position among them.

**Fix.** It gets `on_writable` once the earlier ones are accepted. Its retry has the later ones accepted first, beyond the window, so the order holds.

**Test.** `BacklogTest.SendGetsItsTurnWhileHandlersKeepDeferring`. The script's longest wait is 0.10 s, on CPUs that were 93% busy.

**Cost.** Those calls can no longer be withdrawn, and a queue can exceed its window by one backlog. The tester of sessions, a model, saw that delay a healthy peer's write by 5.4 s, until
[bug 69's passes](bug-069-slow-peers-block-admission.md) landed. A send still waits for the messages that were deferred before it: over 20 s behind 370 MiB for a slow reader.
`BacklogKnownIssueTest.SmallSendDoesNotWaitForTheBacklogOfASlowReader` is the expected failure for that.
