# The regression runs of release 0.5.0

**Question.** Did admission, tenants, staging, the shards or the faster failover bring back an earlier bug, or break an upgrade?

## First pass, on ea9e486b

All of it ran at idle priority beside other work, at load averages of 80 to 190 on 32 cores. Load can hide a race, and it breaks checks of time.

| Run | Result |
| --- | --- |
| 151 scripts of earlier bugs, which are [not part of this repository](regression-scripts-0.5.0.md) | 133 passed unchanged and 15 as a port. 077, 081 and 210 failed |
| `make audit`, seed 1 | 19 of 25 scenarios passed. No scenario lost, duplicated or reordered a message or a write |
| `make upgrade-test`, which runs `test_previous_release` | Passed |
| The disks and backups of 0.1.0 to 0.4.0 (`test_released_formats`) | Passed, on e34479d0 |
| `make power-loss` | All 27 passed, three of them only in a second run |
| Monitor simulator, from seed 5,000,000 | `node`: 20,000 passed. `damage`: 10 of 20,000 failed. `fence`: 1 of 10,000. `core`: 2 of 100,000 |
| Cluster simulator, from seed 5,000,000 | 2 of 60,000 failed |

### Every failing run

| Run | Result | Cause and outcome |
| --- | --- | --- |
| Script 210, twice | Admission refused 433 and 504 operations of a light load, until 57 s after a partition, on a path with delay spikes | **A regression:** [bug 520](bug-520-refusals-without-a-queue.md) |
| Audit `replay_isolation` | `on_writable` came 6 to 20 s after a refusal, 9 times | **A regression:** [bug 521](bug-521-refused-behind-a-long-backlog.md) |
| Script 081 | A congested link evicted 7 sessions: 643 reads completed and 28 failed | A [known issue](../docs/known-issues.md), as in 0.4.0 |
| Script 077, twice, and two longer variants | 146 to 351 resident bytes for each ended client; the limit is 60 | No leak. A heap profile shows one response block for each client in a thread's block cache, which holds at most 2 MiB. Over 57,000 clients, the last 18,000 added 6 bytes each |
| Script 016 | `receive` is now refused in `asyncio.to_thread` | Intended. The port then awaits `receive_async`, as the error says, and passes |
| Script 208 | Its 200 MiB exceed a tenant's default quota | Intended. The port raises the quota, and passes |
| Script of a paused replica, twice | The healthy client's call timed out, even after the pause | The script's primary never confirms a request whose forward has failed. Those 146 requests now fill their tenant's share of the inbox; in 0.4.0 they fitted. The port confirms them, and waits 0.7 s at most |
| Script 200 | `vde_switch` was not installed | It then passed |
| The ports of 052 and 093, first versions | Errors in the ports | Corrected |
| Audit `cluster`, `resets`, `paused_peers` and `storm` | Time bounds, and in `storm` also `watch_unavailable` without a fault | The daemons had no CPU for up to 0.8 to 6.9 s. The audit needs an idle machine |
| Audit `replication` | 12 gaps of 1.0 to 1.4 s in healthy large writes; the limit is 1 s | The same load, and a known issue |
| Power loss: ext4 `sync_switch` and `writes`, btrfs `first_start` | No quorum within 120 s | Five emulated guests shared one scheduling group, and a disk's verification took up to 50 s. Each passed with a group of its own. Two more guests were stopped by hand for that change |
| `damage`, 10 seeds | `last_copy`, `no_progress`, `unrepaired_disk` | [Errors of the simulator](changed-checks-0.5.0-final.md#changes-of-this-review), corrected |
| `core` seeds 5012376 and 5052626 | `crossed_history` | [Bug 566](bug-566-sync-enters-a-later-history.md), fixed |
| `fence` seed 5006677 | `less_recent_source`, after an interrupted recovery | No write was lost: the more recent log had the same entries, and then only the fork of that recovery. Not corrected, and later commits changed the seed's schedule |
| Cluster seed 5044356, and the earlier 72114 and 73766 | A message waited for 15 s between healthy daemons | The simulator counted time that had not passed. Corrected |
| Cluster seed 5040756 | An address had no answer for 15 s, and the cluster was healthy | The check sampled every 100 ms, and missed a gap of one step between two faults. Corrected |

The ports are those of [the earlier run](regression-scripts-0.5.0.md#ports), written again, and the three above. A second model read all of them and found them as strict, except that
090 has an easier fault, for which [bug 90](bug-090-limit-exceeded-beside-reconnects.md) has the control. The port of 205 fails on 0.4.0, with 36 dials a second.
A new variant of 093 trims the log first, so that the monitor needs the store that was copied back. It passes.

## Second pass, on 6b4bab09

The load average was 110 to 420 at first, and 20 to 110 for the repeated runs. After that commit, only the fix of bug 567 was run again, where stated.

| Run | Result |
| --- | --- |
| `.ci/run`, from a fresh clone and an empty compiler cache | Passed |
| 152 scripts and ports | 148 passed at once, and two more in a second run. 077 and 081 failed. Script 210 passed, but recovered in 36 s under that load, and plain TCP in 40 s |
| `make audit`, seed 1 | 19 of 29 scenarios passed at once, and 8 more in a second run. With the Python module, `control_delay` passed too, and `control` failed |
| `test_previous_release` with 0.4.0, and `test_released_formats` | Passed |
| `make power-loss`, with the fix of bug 567 | All 27 passed, and so did script 188 on btrfs |
| Monitor simulator, from seed 8,000,000 | `core`: 25,000 passed. `fence`: 2,500 passed. `node`: 1 of 5,000 failed. `damage`: 1 of 5,000 failed |
| Cluster simulator, from seed 8,000,000 | 2 of 15,000 failed |
| `make demo` and `make package`, from a fresh clone of the same code | Passed |
| The package, and the libraries from a local git URL | Each ran replicated writes outside the checkout |

### Every failing run

| Run | Result | Cause and outcome |
| --- | --- | --- |
| `node` seed 8002553 | A watch returned changes that never committed | **A wrong answer:** [bug 567](bug-567-watch-reads-a-replaced-log.md), fixed |
| `damage` seed 8004799 | An archive remained after the repair | **Not diagnosed.** No write was lost |
| Cluster seed 8007542 | A healthy daemon was marked down for silence, under three overlapping network faults | **Not diagnosed** |
| Cluster seed 8008354 | A message waited for 15 s between healthy daemons, after a pause | **Not diagnosed** |
| Script 081 | 93 sessions were evicted: 544 reads completed and 372 failed | The limit above, on busier CPUs |
| Script 077 | Its timeout, and then 90 bytes for each client | See the first pass |
| Scripts 065 and 069 (slow replica) | Waits of 3.8 and 7.3 s | The load. They then waited 0.5 and 0.4 s |
| Audit `overload`, `replication`, `connections`, `resets`, `cluster`, `cluster_delay`, `detection` and `storm` | Time bounds, refused sends, 9 failed healthy writes and a failed step of a scenario. Nothing was lost, duplicated or reordered | The load: daemons had no CPU for up to 3.9 s. Each then passed |
| Audit `control` and `control_delay` | Their clients did not start | The copied programs lacked the Python module. With it, `control` broke no promise, but failed with `missing_observation`: no transaction had an unknown outcome. It was not run again |
| Power loss, first attempt | Four guests had no quorum within 120 s of their first boot, before any power loss | The load. It was stopped. A second attempt lacked a program, and started no guest |

The ports of 090 and of the paused replica were not run against a release that has their bugs.
