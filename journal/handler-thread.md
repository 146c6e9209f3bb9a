# Handlers on the I/O thread, or on their own

## Problem

Handshakes, keepalives and acks must continue while a handler blocks, and a thread handoff for each message is
expensive.

## Options

Both are built, and the handler tests and the audit run with each.

| Design | `mesh`, CPU us a message | p99, ms | I/O while a handler blocks |
| --- | ---: | ---: | --- |
| The loop runs handlers, and a standby thread takes the I/O over (default) | 65.8 | 3.2 | Resumes after 40 to 80 ms |
| `separate_handler_thread` | 82.8 | 1.9 | Never waits |

One run each, on an idle 32-core machine. The default's p99 there includes polling; other runs of it gave 1.0 to 1.6 ms. The
handoff costs 26% more CPU, so it is off. The standby thread's checks cost about 1% of a daemon's CPU time in `mesh`.

With 40 ms between checks, a queue of short handlers also counts as one blocked phase. That is intended: the sockets are not
read during either.
