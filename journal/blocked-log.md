# Logging to a destination that blocks

## Problem

When standard error was a full pipe, each thread that logged stopped, often with a session's mutex held. Daemons were marked
down, and monitors committed nothing.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag belongs to the open file description, which the host and other processes share. It has no effect on a file on a hung disk |
| `poll` before each write | Another writer can fill the pipe in between, and it does not cover an application's own sink |
| spdlog's asynchronous logger | Its pool joins its thread at exit, which hangs while the sink is blocked. A forked child has no such thread |
| A bounded queue with a detached thread (chosen) | |

The default sink calls `write` itself. spdlog's holds the console mutex and the `FILE` lock while it is blocked, which would stop
the host's own logging. The queue drops new lines, not old ones, because the first lines of an incident name its cause.

`exit` and a failed assertion wait up to 1 s for the queue. A process that is killed loses the lines still queued.
