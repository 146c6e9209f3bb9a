# A slow voter blocks every election

Found by the tester of the monitors, a model. With one of three monitors down and an `fdatasync` of 1.25 s on another, no leader was ever elected.

## Cause

A candidate's timer expired after at most 1.2 s, and discarded its election. The slow vote then found no candidate, and the next term cost
the voter another write.

## Fix

1. A candidate keeps the votes of its term while its next pre-vote runs. Only a granted pre-vote ends the term.
2. A monitor refuses pre-votes while it writes a vote. Otherwise its grant would leave with the vote, and end the term that the vote decides.
3. Vote requests no longer wait for the candidate's own write. During a long one, others became candidates too. The own vote still counts only
   once it is durable.

With one candidate, a pre-vote therefore succeeds only among monitors that have written their votes. If they include the candidate, it has
already won. If not, they are a faster majority.

The same assumption was in two more places:

- A recovering monitor expired probe replies after 1.5 s. It never recovered from two voters whose writes of 4 s ended 2 s apart. It now keeps
  a reply while its sender answers `confirm` under the same run ID.
- If every write took over `disk_stall_timeout`, each leader resigned before its first commit. That limit is now six times longer until then.

| Option | Outcome |
| --- | --- |
| Rule 1 alone (argued) | With two slow voters, the faster one starts a pre-vote that the slower one grants together with its vote |
| A timeout that doubles with each failed term (argued) | Needs several writes to adapt, and a flapping network leaves it long, which is bug 49 again |
| A slow leader stays if every quorum needs its disk (argued) | Not needed once its successor can win, and its store or CPU may be what is slow |
| The first version of the probe fix | Failed its test: an empty disk dropped `confirm` replies until it had adopted the log ID |

## Test

`SlowDiskScenarioTest` has five scripted runs, all of which failed before. A fifth of the simulator's random runs now end with slow or stalled
disks, and 10 of the first 98 `core` seeds failed with them. After the fix, 8,000 `core` and 1,500 `node` seeds passed. `node` seed 515 failed at first:
the new fault killed a majority of a list that had just shrunk.

On real monitors with an `fdatasync` of 1.5 s, a write committed 4.5 s after the leader was killed.

## Cost

If the first candidate's own disk is slow, the others have voted for it, and start the next term after 120 to 240 ms instead of 30 ms
(from the timers; not measured).

## A slow leader resigned before its first commit

The lead engineer, a model, found this in a sweep of `node` seeds: 10 of the first 38,847 had no commit for 45 s. In the three that were traced, every majority needed a disk with writes of about 4 s.
A slow monitor won the election, and resigned after 4 s in favor of a fast one, just before its first commit. Its late pre-vote grants then split the next vote, and a slow monitor often won again.
The limit on a stalled write already waited for the first commit, but the comparison with faster voters did not.

That comparison now starts after the leader's first commit. Then none of 60,000 seeds had `slow_election`. `SlowLeaderCommitsBeforeItResigns` failed before, and `MonitorRegressionTest.SlowLeadersCommit` keeps
three of the seeds. It was not shown on real processes. The cost: a slow monitor that wins an election leads for one commit longer.

Release 0.5.0 changed the schedules of the pinned seeds, so `MonitorRegressionTest` was [replaced](changed-checks-0.5.0.md#the-monitor-simulator).
