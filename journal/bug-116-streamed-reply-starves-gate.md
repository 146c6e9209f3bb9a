# Bug 116: a streamed reply starved other peers at the gate

Found by the tester of the network, a model: beside a worker that streamed replies to a fast reader, empty calls took up to 14.5 s.

**Cause.** That of [bug 63](bug-063-paused-reader-stops-dispatch.md): the worker refilled the watermark before the other peers were dispatched.

**Fix.** The worker waits at its backlog's bound, where the gate is open. The script's slowest call takes 8 ms. By reading, three such streams at once can still reach the gate.

**Test.** `ReadBacklogTest.OnePausedReaderStopsNoWrite/0` checks that bound.
