# Bug 209: a Python receiver kept the memory of a drained backlog

**Symptom.** After a backlog of 177 MiB of small messages had drained, 166 MiB stayed resident. `malloc_trim` returned all but 10 MiB.

**Cause.** Each message in Python's event queue has three objects on the heap, which belongs to the host process and is never trimmed. Only payloads moved to slabs.

| Option | Verdict |
| --- | --- |
| Pause a channel whose Python queue is long | Rejected by reasoning: a paused channel tells its peer that it is not ready, and loses its messages at a reset |
| Slabs for every per-message object | Rejected by reasoning: a slab takes a lock, which a handler that confirms at once would pay under load |
| `BacklogAllocator` for the queue's objects, and for a delivery whose predecessor was deferred | Kept |

The same backlog now leaves 38 MiB resident. Its peak rose from 245 to 267 MiB, because each object has a header.

**Test.** `test_drained_backlog_of_small_messages_returns_its_memory`.
