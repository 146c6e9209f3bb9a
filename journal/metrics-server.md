# The HTTP server of the metrics endpoint

## Problem

prometheus-cpp's `Exposer` runs civetweb. Starting it set SIGPIPE to `SIG_IGN` for the whole process, Debian's build could not
listen on IPv6, its threads took the host's signals, and a forked child kept its port.

## Options

| Option | Result |
| --- | --- |
| Keep civetweb, and restore the disposition after its start | Races with the host's own `sigaction`, and fixes neither IPv6 nor fork. Not built |
| Another packaged server | Each creates its own sockets, which the library cannot close at fork. Not built |
| A responder on the library's `Poller`, with prometheus-cpp's serializer (chosen) | About 110 lines, and one thread instead of three |

The responder reads one request header of at most 16 KiB, answers and closes. It gives up compression, keep-alive and the
`exposer_*` series. It also removes a workaround: civetweb noticed a stop request only after a connection, so the destructor
had to dial the server.
