# Bug 78: a cold start of 700 daemons on one core does not end (open)

Found by the author of the benchmarks, a model.

## How it showed

With 700 daemons of 20 peers on one core of a busy machine, 2,127 of 7,000 sessions were connected after 197 s.

## Cause

[Dial congestion](dial-congestion.md) has the profiles: periodic work takes three quarters of the core.

## Fix

None was tried for 0.4.0.

## Test

`test_cost_of_a_cold_start_is_linear` is the expected failure.
