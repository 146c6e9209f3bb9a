# Bug 87: reconnects exceed 10 s on a slow core (open)

Found by the operator of the fleet runs, a model.

## How it showed

Ten daemons of 200 peers on one core of a busy machine, beside 12, 24 and 100 busy loops, had all, 1,013 and 200 of their 2,000 sessions
connected after 10 s.

## Cause

Each session needs a certificate handshake after a restart. See [dial congestion](dial-congestion.md).

## Fix

None was tried for 0.4.0. Tickets that survive a restart are the remaining idea.

## Test

`test_restarted_daemons_connect_within_10_s` is the expected failure, with 48 busy loops. The overloaded link and `storm-full` have none.
