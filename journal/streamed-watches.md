# Streamed watches and reads on followers

**Problem.** One change reached 10,000 watches in 2.6 times etcd's time. The leader encoded one response for each watch, and each watch then sent a new request.

| Option | Verdict |
| --- | --- |
| Streams that catch up from the log themselves | Not built. Polls must stay for release 0.4.0, and already handle lag, large values and every error |
| A buffer of recent changes on each monitor | Not built. Every write would pay for it |
| Stream only what a monitor is applying, and poll for the rest | Kept. Each message names its range of versions, so one encoding serves all clients, and a stream may end at any time |
| Send every read to a follower | Not built. A lone read would take three round trips instead of two |
| Use a follower for 1 s after the leader has said that it is busy | Kept |
| Let a leader fetch trimmed entries from a peer | Not built. After `NOT_FOUND`, the client asks the followers itself |

Alternating runs of `monitor_benchmark` on 16 shared cores, with and without a client that uses followers. The 10,000 watches are of one key
on 100 clients, which is the best case for a shared encoding. Distinct prefixes were not measured.

| Measure | Leader only | With followers |
| --- | --- | --- |
| Last delivery of one change, median, ms | 107, 91.14, 88.29 | 4.99, 3.96, 6.23 |
| Deliveries a second under continuous writes | 2017040, 2062019, 1959478 | 3431377, 5071232, 3826082 |
| Reads a second, 256 clients | 74609, 77833, 57565 | 119268, 148699, 82540 |
| The leader's cores during those reads | 2.35, 2.37, 2.11 | 0.46, 0.50, 0.42 |

Beside etcd 3.4.23, the last delivery took 5.4 ms (5.0 to 8.4) against 32.3 ms (32.2 to 35.3). The slowest single change took 67 ms against 43 ms.

**Costs.** A paused follower delays its clients' changes by about 1.5 s. While a monitor is down, a watch that no log can continue fails 2 s later.

**What the simulator found.** A local read reached a separately formed cluster. The simulated client lacked a directory, but the real one had
a similar gap before a monitor's directory arrives, so it now checks the directory again at the response.
