# Bug 45: a large value on saturated CPUs makes watches return `unavailable`

Found by the auditor of 0.3.0, a model.

## How it showed

`scripts/audit.sh storm` failed on seeds 1 and 2: a value of 3 to 16 MiB stopped commits for 3 s, and a watch with a timeout of 2 s returned `unavailable`.

## Cause

There are two parts.

**The pause is the value's CPU time, at the monitors' share of the cores.** A value of 16 MiB costs three monitors 0.55 to 0.68 s of CPU time, and the log is ordered, so later writes wait for it.
Five writes of each size, on two cores:

| Median time of a write | 3 MiB | 16 MiB | 3 MiB, beside 36 busy loops | 16 MiB, beside 36 busy loops |
| --- | --- | --- | --- | --- |
| 0.3.0 | 0.05 s | 0.40 s | 0.44 s | 4.5 s |
| 0.4.0 | 0.06 s | 0.29 s | 0.24 s | 3.5 s |

The earlier guess, the limit on bulk reads of [bug 70](bug-070-starvation.md), is not confirmed. With that limit restored, the audit's 3 MiB took 2.0 s and its 16 MiB 0.5 s. Without it, they took
0.5 to 2.0 s (three runs) and 1.4 to 2.9 s (six runs). The machine was busy, and its load decided more than the change.

**The wrong error was the client's,** by reading. It counted a watch's timeout from the start of one request, also while the leader answered its probes.

## Fix

The fixes of [bug 102](bug-102-watch-retries-never-drain.md) and [bug 110](bug-110-watch-unavailable-early.md) count that timeout from the leader's last answer. No watch returned `unavailable` in 14 runs of the audit
with the new client, although commits paused for up to 3.0 s. Three of those had monitors of 0.3.0. The audit was not run with the old client.

The pause remains, as on [slow links](bug-051-large-value-on-slow-links.md). Only a value that is split into several entries would avoid it.

## Test

`CpuShortageKnownIssueTest.SmallWriteWaitsUntilALargeValueIsApplied` is the expected failure for the pause. The simulator has no CPU time, so it delays the large value's application by 3 s.

For the wrong error: `RequestRouterTest.WatchAcceptsAResponseThatTakesLongerThanTheTimeout`, and the audit. With unchanged programs of 0.4.0, seed 2 passed 3 of 3 runs, and seed 1 passed 3 of 6, on cores that other work shared.
Two of the failures were one `late_on_writable` of just over 5 s, for the same send of the same daemon, which is not diagnosed. The third was `isolation_gap`, of up to 1.5 s.
