# Bug 913: running monitors exited at a limit on threads

**Symptom.** Under `RLIMIT_NPROC`, the quorum ended after 506 writes.

**Cause.** The store created its insert thread at the first full buffer. A search for the whole kind found more:

| Created on demand | At the limit | Now |
| --- | --- | --- |
| The insert thread, the sealing tasks of a sync, and RocksDB's 15 threads that open files | Exit | `StorageThreads`, and one opening thread |
| The collector of each new database | Every sync failed | `StorageThreads` |
| The log's thread, which ended after an idle second | The monitor logged nothing | `keep_log_thread` |
| The write of an incarnation after a supersession | Exit | Retried |
| I/O and handshake threads | The loop does their work | Unchanged |
| The clients that check a new member's address, or ask for revoked keys before a recovery | The learner is not promoted; the question is skipped with a warning | Unchanged |
| The thread that saves the directory | A warning; the next change saves it | Unchanged |

Descriptors were already divided at the start, with a reserve for two stores and the log.

**Test.** `test_thread_limit.py` writes, syncs and reads the log under the limit.
