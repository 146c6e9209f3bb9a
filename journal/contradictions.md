# Statements of the manual that contradicted each other

A reviewer, a model, listed 19 pairs in the manual of release 0.3.0. The stronger statement holds unless a row says why it cannot.

| | Subject | Decision |
| --- | --- | --- |
| X1 | The bounds of P3 and of the detector, against the known defects | The bounds stay as promised. Each miss is a known issue with a journal entry of its own |
| X2 | The run with 9,940 daemons "broke P3", and also counted `lost` messages | The README names both |
| X3 | The send limit can be exceeded, but `bench` counts that as a violation | `bench` keeps the stricter check, and its page says that it is stricter. [The excess](limits-of-memory.md) cannot be removed without failing handlers' sends or refusing healthy peers earlier |
| X4 | Only stuck peers cause that excess, but deferrals do too | The sentence was about messages that are not deferred, and now says so. A handler cannot wait, so deferrals have their own bound |
| X5 | A payload has at most 1/16 of the limit, but 224 MiB give 24 MiB | Both hold: shrunken defaults set `channel_max_message_bytes`, so that 16 MiB still pass in a small container. The page says so |
| X6 | The notice lists every unconfirmed message, but no rejection | A rejection has no payload and is not an accepted message. The caller learns of the reset itself. The Python stubs say so |
| X7 | Only `shutdown` waits for a handler, but deferring threads must hold no handler's lock | No library lock takes part in a cycle. But only handlers free memory, so any wait for memory can depend on one. Without that wait, memory has no bound. The page names these waits |
| X8 | No function throws `std::bad_alloc`, but `create` could | The four `create` functions return `resource_exhausted`. `FailedCopyOfAPeerGroupIsAnError` failed before |
| X11 | A retried write applies once, but a retry could mark a daemon down twice | Once, since the fix of [bug 3](bug-003-delayed-map-request.md): the leader finds a change's `request_id` among the stored commands. `DelayedRequestTest` and `AdminRetryTest` cover it. A client or leader of an earlier release has no such ID, and the page says so |
| X12 | `bench` checks every promise, but passed stalls under 7 s | `slow_operation` counts each healthy operation of over 5 s, and the guide names that bound. `bench` measures from an operation's scheduled time, so a bound of 1 s would report the load generator's own lack of CPU. The audit and the simulators check the 1 s |
| X13 | A crashed process gives exit status 1, or 2 | These are two commands. `bench` has seen the crash, and `check` only finds the history incomplete. Each page names its command |
| X14 | An empty directory is always safe, but counts as damaged beside stale disks | The stronger statement cannot hold. With three monitors, a write on two disks is gone when one is emptied and the other is rolled back. The deployment page now refers to the budget |
| X15 | While a majority runs, no write fails, but an unproven start needs more | It holds for restarts of the process. After a reboot, a disk cannot be told from an earlier copy of it, so a bare majority with that disk could lose a confirmed write. The page now says when such a monitor counts |
| X16 | After `timed_out`, only a call may take effect | The messages of a timed-out `flush` stay accepted, as P1 requires. The header says so |
| X17, X18 | Two lists lacked monitor states and a cause of retirement | Added |
| X19 | A thread limit gives `resource_exhausted`, or `unavailable` | `resource_exhausted`. `CreateFailsAtTheThreadLimit` now checks the code, and failed before |

The other pairs are decided with the limits of their area.

## Limits of the interfaces that stay

- **Python leaves handshake secrets in freed memory.** No interface of OpenSSL reaches the field, so only its allocator can erase it. `CRYPTO_set_mem_functions` succeeded in a
  new interpreter, and failed after `import asyncio`, `ssl`, `hashlib` or `urllib.request`. A call at import would thus protect few programs, and would take a process-wide hook from
  the host. A private copy of OpenSSL in the module would miss the distribution's security updates.
- **Python's returned messages can reach two send limits.** Counting them deadlocks the thread that both replies and receives: see [the queue's bound](python-events.md#the-queues-bound).
- **A killed process loses its queued log lines, and a full queue drops new ones.** The alternative is a thread that blocks on the log: see [the blocked log](blocked-log.md).

## The object store's repair

Release 0.3.0 deleted the assertion that a restarted daemon with old objects is repaired, because a queue could bring it the same writes.
`test_object_store_repairs_an_outdated_object_after_a_restart` restarts a daemon with an old version of one object and has no client, so only a repair can pass it.
