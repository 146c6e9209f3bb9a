# Bug 78: a cold start of 700 daemons on one core does not end (open)

Found by the author of the benchmarks, a model.

## How it showed

With 700 daemons of 20 peers on one core of a busy machine, 2,127 of 7,000 sessions were connected after 197 s.

## Cause

[Dial congestion](dial-congestion.md) has the profiles: periodic work takes three quarters of the core.

## Fix

None makes the cost linear. All runs below are single ones on one core of a busy machine, where 100 daemons took 9 to 11 s.

In a profile of b0bc9c3, the loops had 46% of the core, the standby threads 13% and the connectors 34%, with no symbol above 4%. The daemons made 390 connects a second for about 20 new sessions or fewer,
and with debug logs changed their monitor 2,526 times in about a minute.

| Variant | Sessions of 7,000 |
| --- | --- |
| b0bc9c3 | 1,636 after 96 s |
| The same without monitors | 6,323 after 76 s, at a steady 115 a second |
| A daemon changes its monitor after 20 s of silence, not 2 s | 1,578 after 69 s |
| And no address probes, and no standby thread | 2,071 after 71 s |
| [Dials are spaced only while answers are late](bug-087-slow-reconnects.md) (kept) | 3,148 after 76 s, and 6,970 after 238 s |
| The same with the 20 s | 3,675 after 74 s, and 6,992 after 240 s |

So the start is slow, and no livelock. The other work on the core differed between rows, so the kept change's gain is not isolated. Even without monitors it misses the test's limit of about 77 s.

With [the cheaper handshake](own-tls-handshake.md) and [fewer map updates](storm-cost.md), all 7,000 sessions were connected after 132 s in one run. The periodic work still took most of the core.

## Test

`test_cost_of_a_cold_start_is_linear` is the expected failure.
