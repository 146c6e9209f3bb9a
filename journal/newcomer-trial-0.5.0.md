# Newcomer trial of 0.5.0

A model did this trial. It read only the README, the manual without `docs/internals/`, and the installed headers.

It built a replicated service in C++ on a loopback cluster of five monitors: three daemons, a placement table in a map value, and a client that takes a lock
and fences the former holder. It also built the C guide's `echo.c`, and a C client that takes a lock and retries after `stale_map_epoch`. All compiled at the
first attempt. The service kept no data, so the trial did not check durability. It ran on three cores of a heavily loaded machine.

## Failover times

Each figure is the time of the one write that met the fault. The client wrote every 5 ms.

| Traffic between the daemons | Hosts | SIGSTOP | SIGKILL of the primary |
| --- | --- | --- | --- |
| Only the primary's calls | 1 | 866 ms | 780 ms |
| Only the primary's calls | 3 | 764, 934, 904 ms | Not run |
| Also plain messages between all, every 10 ms | 3 | 644, 659, 172 ms | Under 50 ms |
| Also calls between all, every 10 ms | 3 | 153, 172, 142 ms | Not run |

The manual promised 150 ms "under load". The trial got that reliably only with calls from two hosts. The manual now says so; the explanation is inferred from these runs.

## Product findings

1. `seqlink cluster issue daemon.x` in a loopback cluster writes `listen_address = "0.0.0.0:0"` and no `host`. The daemons of `cluster init` get a loopback
   address and their own host. The README and the C guide use the first form.
2. With `--max-sessions 1` and one connected client, a second client's call ends with `timed_out`, and the client logs nothing. The C API has no function that
   returns the connection's error.
3. A healthy replica was flagged `slow` once, about 5 s after its boot and before any fault, for 15 s. Both replicas ran the same code. The machine's load may be the cause.
4. `acquire_lock` without a grant suggests a `read` grant for `KEY#waiter/`. It needs a write grant for `KEY`.
5. `cluster up` printed "feature version: 1, and 2 once every monitor runs a release that supports it" in 2 of 7 new clusters, where all ran 0.5.0.
   The transaction that followed one of them succeeded.
6. `slow-calls` showed an incoming call of 295 ms that had waited for outgoing calls of 300 ms.
7. A fenced client's `last_connection_error` was "the peer does not have the resumption secret". Its calls correctly failed with `fenced`.

All but the third have been fixed since:

| Finding | Fix |
| --- | --- |
| 1 | If every monitor has a loopback address, the daemon gets that IP address, and its name as its host |
| 2 | The client logs the refusal once, and C has `seqlink_copy_session_status`. The calls still time out, because the session can be admitted later |
| 4 | A refused read of the queue is followed by the write, and the monitors check a transaction's writes before its conditions |
| 5 | The leader enables the version in a commit of its own. `cluster up` waits for that: 25 of 25 new clusters |
| 6 | [Bug 542](bug-542-slow-call-shorter-than-its-handler.md) |
| 7 | The error was that of the earlier attempt to resume. A fence now replaces it |

## Changes to the manual

No code block changed.

| Page | Problem |
| --- | --- |
| Installing | A C program did not start, because no page mentioned `LD_LIBRARY_PATH` |
| Failure detection, the cluster library | The 150 ms lacked their condition |
| The `seqlink` command, the cluster library | They did not say how to run your own daemons locally, or where those listen |
| Leases | The examples need a grant, and `monitors` was undefined |
| Fencing | The order of a takeover's steps was only in an example's source |
| Quotas | It did not say that a refused session shows as a timeout |

## Remaining gaps

- The manual says that a replica that returns must catch up, but only the object store's source shows how.
- Grants are on a page whose file is `renewing-certificates.md`.

## What matched the manual

A paused lock holder was fenced at the daemons and at the monitors. A paused daemon went `down` after 7.5 s, and recovered with its sessions. The quotas for bytes and
leases refused with clear errors. `status`, `events` and `slow-calls` each named the faulty daemon.
