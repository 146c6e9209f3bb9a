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

## Retry budgets

A failover on the map's verdict is bounded by the monitors' cap. Any other retry spends a `RetryBudget`, which earns a tenth of a retry for each request.
A token bucket would need a capacity that fits both 10 and 40,000 requests a second, so the balance decays over 10 s instead. Recording a request reads no clock.
