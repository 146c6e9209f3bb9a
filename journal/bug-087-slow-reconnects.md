# Bug 87: reconnects exceed 10 s on a slow core (open)

Found by the operator of the fleet runs, a model.

## How it showed

Ten daemons of 200 peers on one core of a busy machine, beside 12, 24 and 100 busy loops, had all, 1,013 and 200 of their 2,000 sessions
connected after 10 s.

## Cause

The dial throttle slept between dials whenever the process waited for a CPU, although the peers were idle.
Beyond that, each session needs a certificate handshake after a restart. See [dial congestion](dial-congestion.md).

## Fix

The throttle now takes the lower of the own wait and the peers' delay in answering a ClientHello, which the kernel's timestamps give. Beside 48 busy loops, 724 of 2,000 sessions were
connected after 10 s before, and 1,123, 1,307 and 1,592 after.

The rest is CPU time. In the run with 1,307, the connectors had 16.4% of the core, of a fair share of 17.2%, or 1.25 ms for each handshake. So 2,000 need 2.5 s, and they got 1.6 s.
[No variant](handshake-cost.md) has lowered that cost by more than 3%. Tickets that survive a restart were not built: their key would let its reader impersonate every peer.

## Test

`test_restarted_daemons_connect_within_10_s` is the expected failure, with 256 busy loops. Since [the cheaper handshake](own-tls-handshake.md), it passes with 48 (three runs), and 1,180 to 1,270 sessions
connect beside 128, which a faster core could pass.
`DialThrottleTest.IntervalNeedsBothAnOwnWaitAndLateAnswers` and `ConnectorTest.AnswerDelayExcludesTheTimeForWhichTheAnswerIsUnread` test the fix. `storm-full` has none.

`OverloadedLinkKnownIssueTest` is the expected failure for a link with 200 kB/s and a load of 300 kB/s. Its queue is unlimited, and all 23 sessions are still disconnected after 10 s.
With a queue of 500 ms, all reconnected within 5 s (one seed).
