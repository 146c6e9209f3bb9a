# The state of the monitors' older bugs

The K and J rows are those of the inventory of release 0.5.0 that concern the monitors' data. A model compiled this table. "Earlier" means that it read the linked argument and found its test, but made no new attempt.

| Row | Trigger | State |
| --- | --- | --- |
| K1 | A copy of a running monitor is copied back | **No fix possible** within one directory. A rename at each commit was built: it keeps the write, but 14 of 30 copies then lack older ones ([734](bug-734-copy-of-a-running-monitor.md)) |
| K2 | Every directory is rolled back, and rebooted | **Fixed** ([733](bug-733-rollback-hidden-by-a-reboot.md)). A whole machine is J2 |
| K3 | Disks of 0.1.0 or 0.2.0 were mixed | **Fixed** ([731](bug-731-mixed-disks-of-0.1.0.md)). No fix is possible for a mix that equals a legal disk |
| K4 | A revoked monitor reaches one that missed it | Its reports are **fixed**. For its log entries, **no fix possible** short of Byzantine consensus: the test's follower gets a valid leader's messages ([744](bug-744-revoked-monitor-revokes-keys.md)) |
| K5 | A restarted receiver accepts an old process | **Fixed** ([251](bug-251-restarted-receiver-forgets-incarnations.md)). No fix is possible without a disk |
| K7 | A restore after nine histories of 0.3.0 | **No fix possible.** A higher floor was built, and a later restore by 0.5.0 then lowers the incarnations ([155](bug-155-restore-lowers-incarnations.md)) |
| K11 | A change first meets the damage of every copy | **Fixed** for one damaged copy ([771](bug-771-first-trim-precedes-verification.md)). **Left to try** if all are damaged: a trial of every change, or voiding the entry ([727](bug-727-write-blocks-the-only-monitor.md)). An outage |
| K12 | The only intact store lacks an entry | **Fixed** ([838](bug-838-only-intact-store-lacks-an-entry.md)). **Left to try:** the same fetch for a store that is only behind the leader's log. An outage |
| K13 | No export or recovery past damage | **Fixed** ([728](bug-728-dump-ends-at-damage.md)). No fix is possible for damage after the last check |
| K14 | A second process under a voter's name | Fixed for an empty disk. **Left to try:** a separate peer name while it recovers ([740](bug-740-second-process-disconnects-a-needed-voter.md)). An outage |
| K21 | An archive stays | **Fixed,** in the checker ([729](bug-729-archive-stays.md)) |
| J1 | The survivors missed additions | **No fix possible.** Earlier: their files are those of a correct cluster ([53](bug-053-recover-counts-learners.md)) |
| J2 | A whole machine is reverted | **No fix possible.** Earlier: it needs a counter outside the machine ([19](bug-019-lost-end-of-the-log.md)) |
| J3 | An export lacks confirmed writes | **Fixed** ([726](bug-726-export-of-one-voter.md)) |
| J4 | The only monitor's store decays | **Fixed** ([771](bug-771-first-trim-precedes-verification.md)). No fix is possible without the space for a second copy |
| J5 | Old disks lost a write, or have a short list | **No fix possible.** Earlier: no byte holds that write or that list ([limits](limits-0.5.0.md)) |
| J7 | A process missed a revocation | A recovery is **fixed** ([770](bug-770-revoked-administrator-forces-a-recovery.md)). Otherwise **no fix possible.** Earlier: that process has the inputs of a run without the revocation |
| J15 | The grant of 0.1.0, and uncounted keys of 0.4.0 | The grant has no fix: nothing records who needs it ([limits](limits-of-the-monitors.md)). **Left to try:** a note in `status`, and charging old keys, whose writers are unknown. No data or answer is wrong |
| J16 | A client accepts an old monitor, or a stale majority | **No fix possible.** Earlier: one attempt locked clients out ([741](bug-741-client-accepts-older-monitor.md), [531](bug-531-one-session-misses-a-later-list.md)) |
| J18 | A recovery chose a less recent source | No write was lost. The seed repeats on commit ea9e486b. Two commands with different lists of monitors drew one term, and the checker counted a monitor that the source's command did not name. **Left to do:** let the checker tell such commands apart ([checks](release-checks-0.5.0.md)) |
| J20 | A static server lost its incarnation | **No fix possible** without breaking P2. Earlier ([59](bug-059-clients-locked-out.md)) |
| J21 | A majority waits after reboots, or after a read error | The read error is **fixed** ([730](bug-730-transient-read-error.md)). The wait has **no fix.** Earlier: such a disk equals a stale one ([limits](limits-of-the-monitors.md)) |
| J22 | A monitor with an unconfirmed write misses a recovery | **Open, and not attempted.** Its disk is the same if a lost leader has later confirmed that write. So archiving it and rejoining would break M14, by which such a monitor stops as `failed`. An outage of one monitor |
| J23 | An old member blocks new features | **No fix possible.** Earlier: that member could not apply their entries, so it must be removed ([feature versions](feature-version.md)) |

[Bug 824](bug-824-recovery-renumbers-confirmed-map-value.md), a wrong answer, is **fixed**. Outside that list, these have a fix left to try, and none was attempted: [827](bug-827-revocation-list-fills.md),
[747](bug-747-returning-monitor-fences-a-live-one.md), [787](bug-787-recover-of-0-5-0-times-out.md), [718](bug-718-large-write-on-long-path.md) and K30.

## Seeds that failed

- `advice` 9201436, 9301154 and 9301284 reported `false_conflict`. That was an error of the checker: in each, a leader appends a command in the step in which it resigns, and the checker recorded only the commands of a monitor that still led.
  The stop itself is J22. `ConflictCheckerTest` covers both directions.
- `fence` 9201819 and `node` 7106875 reported `no_progress`. Both are [bug 879](bug-879-restarted-follower-lacks-staged-writes.md). The first fails only on commit 50ecd05c, of three that were tried, and passes there with that fix.

After these fixes, 19,000 new seeds of `advice`, `damage`, `node` and `fence` passed, 9,000 of them on the last change of the monitors.
