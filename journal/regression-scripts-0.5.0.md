# The scripts of earlier bugs, run against 0.5.0

**Question.** 0.5.0 changes the disk layout, repair, forced recovery, `init` and `restore`, the paced replay and the stall measure. Did an earlier bug return?
151 standalone scripts reproduce earlier bugs on an installation with real processes. They are not part of this repository.

**Answer.** No script shows a regression. Each ran once, on 53267baa.

| Result | Scripts |
| --- | --- |
| Passed unchanged | 136 |
| Passed as a port | 12 |
| Failed | 2 (081 and 209, both known from 0.4.0) |
| Not run | 1 (188 on btrfs, which needs QEMU) |

28 scripts on disks, backups and recovery ran again on fec70398, because that code had changed meanwhile. All passed.

**Conditions.** Each script is written for four CPUs of its own. Here several shared four CPUs, beside a full CI run, so their times are no benchmarks.
Load can also hide a race that a script looks for. No control run (the script without its trigger) was made, and no port ran against a release that has its bug.

## Every failing run

| Script | Result | With 0.4.0 |
| --- | --- | --- |
| 004, unchanged | Killed by its own timeout of 175 s after 29 of 30 trials. No trial reverted the member list. | Killed too, after 28 trials of about the same duration |
| 081 | A congested link evicted 11 sessions: 510 reads completed and 44 failed. | 84 sessions, 454 and 336 reads (one run, under a different load) |
| 209 | 187 MiB resident after the backlog; the limit is 88 MiB. The bug is open. | Not run again |

077 failed one of two runs with 0.4.0. Its one run here passed, with 9 bytes kept for each ended client. That does not show that it is steady.

## Ports

Except for 004, the originals of these scripts were not run.

| Script | Change | Check |
| --- | --- | --- |
| 002 (two scripts), 093, 094, 195 | Paths include `volume-*/`. | Unchanged |
| 004 | Two copies, each with one of the two cases. The trials and the timeout are the same. | Unchanged |
| 052 | `restore` runs on one machine, and four start empty. The original trigger, a restore on each machine, is now refused. | Unchanged |
| 090 | The firewall admits dials after 0.2 s instead of after the last send, as the journal of bug 90 describes. 19 of 20 rounds counted, and the peak was 60.94 of 64 MiB. | Unchanged |
| 188 without a journal | `init` gets no `--cluster-id`. | Unchanged |
| 205 | The refused clients share the certificate that fills the monitor, because another certificate now gets a session. The control mode is lost. | Unchanged |
| `monitor_second_cluster_serves` | `init` must refuse the existing cluster's ID. | That refusal, and the original check |
| `monitor_truncated_manifest` | Paths, and one start before the truncation, because `init` no longer writes a manifest. | Unchanged |

## Passes that prove less than before

- **093 no longer tests `reinstate`.** The monitor rebuilds its missing store from the log, and `reinstate` exits with 1: "the disk is complete".
  The guess was that a trimmed log would make `reinstate` necessary again. It does not: in a variant that trims the log first, the monitor
  uses the store that was copied back without any command. Both serve all 100 keys.
- **052 and `monitor_second_cluster_serves`** can no longer reach the state of their bugs through a command.
