# A daemon connects before it takes traffic

## Problem

The map showed a restarted daemon up about 0.2 s after its start, and its 200 sessions were connected after 1.4 to 2 s. In between, each peer's first write waited for a
certificate handshake. Those writes also made most dials urgent at once, which took the CPU from the writes between healthy daemons.

## Decision

A daemon boots with `is_unresponsive` and the cause `connecting`. `ConnectionWait` ends that once 95% of its sessions with working daemons are connected, or after 5 s.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A flag or a state? | A flag on `up` | Booting as `down`: applications copy data on it |
| Which boots? | All | Only restarts: a daemon that is added at peak has the same handshakes |
| Is the cluster healthy meanwhile? | Yes, and `seqlink status` names the daemon | No: scripts that check the status after `wait_until_joined` would fail |
| How does the leader know that a daemon supports flags? | `supports_flags` in its record | Its statuses: a new leader has none from a host without power |

A flag costs one more change of the record for each boot, and delays the daemon's first work to about 1.35 s after its start, with 200 peers.

## Measurements

`failover` at half size: 204 daemons with 200 peers on 16 cores of a shared virtual machine, and outages of 2 s. Each cell has the worse stream of the two faults, in ms, for
the surviving sources. The last two rows ran one after the other, with the same seed. No run had a violation, a false verdict, or a refused or reset write.

| Variant | Quiet p99 | Worst-second p99 | Slowest write |
| --- | --- | --- | --- |
| Before, busy machine | 31 | 529; 453 | 933; 755 |
| Before, busy machine | 10 | 654; 394 | 908; 666 |
| Flag | 1.8 | 44; 15 | 65; 40 |
| Before | 0.3 | 15; 32 | 278; 286 |
| Flag | 0.4 | 11; 8 | 29; 27 |

The machine's load matters more than the change, so only that pair is a comparison. With the flag, no write of the restart's second goes to a restarted daemon.

The crash is now the slower part. At the median, the first peer sees the close after 2.6 ms and has a dial refused after 7.9 ms, and a peer's map shows the daemon down after 23 ms.
Those stages are unchanged.

In one run of `storm` at the same size, quiet seconds had a p99 of 0.5 ms. `mark_down` had 0.6, `drop_connections` 1.4 and `mark_down_reset` 4.3, which misses three times the quiet figure.
Its 2,146 resets delay writes for about 15 ms.

## The return from an outage

On 200 machines, the surviving writes waited 1.8 s in a pause and 3.6 s in a partition, although every peer had the flag after 0.8 and 1.6 s.
The first guesses were the map's distribution, the retry budget and the generator. The histories, split by second, refuted all three:

| Partition from 34.6 to 45.3 s | |
| --- | --- |
| Surviving writes that took over 537 ms, of 228,000 in second 35 | 357 |
| The same in second 48 | 10,082 |
| The targets are up again, at the median of each host | 47.5 to 48.4 s |
| 90% of their sessions have written their backlog | 49.5 to 54.7 s |

The worst second was after the fault. Each target had queued its own writes for 11 s, about 245 MB on each host. It was marked up as soon as it reached two hosts, and its replies
then waited behind that backlog. The pause had the same shape. One machine never showed it, because loopback carries such a backlog in a fraction of a second.

So `ConnectionWait` also runs after an outage, and a session with unwritten messages is not ready. The report now has the surviving p99 of each second.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What shows a backlog? | Unwritten messages | The state `replaying`: a short pause leaves the connections open. Unconfirmed messages: an ack can take 2 s |
| How long? | While the backlog reaches a new minimum every 5 s, for at most 30 s | A fixed 5 s: the slowest hosts needed 14 s. No limit: a saturated daemon would never return |
| Delay the mark-up instead? | No | Applications copy the data of a daemon that stays down |

`return-with-backlog.toml` reproduces it with a packet rate limit, on three cores of a busy machine:

| | Partition of 11 s: worst-second p99, ms | Until recovery, s |
| --- | --- | --- |
| Before | 2,550 | 5.3 |
| After | 78 | 4.2 |

On 25 machines with 300 daemons, the worst second then had a p99 of 369 to 503 ms in four faults, beside 189 and 256 ms without one. But single writes still took up to 10 s.
That version let 5% of the sessions keep a backlog, and 112 and 213 sessions replayed for over 0.3 s after the flag had ended. Now every connected session must have written its backlog.

**The recovery of 24 s** on 200 machines is that of one session. Seven of the ten hosts had written their backlog after 10 s, and the other three after 15 s, each with nearly all
its long sessions at once, which suggests the capacity of those hosts' tunnels. Two sessions of the slowest one then took 18 and 24 s. Their receivers were on two of the fleet's
slowest hosts, whose own writes took up to 400 ms. On 25 machines, the 14 latest replays of each run also went to the one overloaded host, whose round trips took 70 to 170 ms.
That happened with CUBIC too. By reading, `ReplayLimiter` takes such a standing queue for its own, and falls to its minimum rate until its allowed delay has doubled past it.

**Tried and dropped:** the limiter also allowed twice the queueing delay that the session had before the outage. With 60 daemons, 80 ms of jitter and 0.5% loss, the recovery
took 11.5 s against 13.1 s beside it. Two earlier runs without the change took 4.1 and 8.4 s, and one without any limiter 2.8 s. That shows no gain, and the cause remains open.

## Retry budgets

A failover on the map's verdict is bounded by the monitors' cap. Any other retry spends a `RetryBudget`, which earns a tenth of a retry for each request.
A token bucket would need a capacity that fits both 10 and 40,000 requests a second, so the balance decays over 10 s instead. Recording a request reads no clock.
