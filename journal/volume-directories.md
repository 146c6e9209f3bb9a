# A copy cannot overwrite a live file

**Problem.** Operators deploy and restore with `rsync` and `cp`, which merge directories. Every disk had the same file names, so a copy replaced the superblock, the first segments and RocksDB's
`CURRENT`, and left the later files. Bugs 25, 134, 178, 179 and 191 were all such mixes. Each fix recognized or repaired one more, and the last two had none.

**Decision.** Make the names differ. A disk lives in `volume-ID-COUNT/`, and a rename raises COUNT before and after each use. `init` writes one seed file, which counts only while there is no volume.
This deleted the repair of overwritten files and the selection of manifests. The checks for mixed files remain only for directories of formats 2 to 5.

## Options

| Option | Result |
| --- | --- |
| COUNT rises by 1, and the highest wins | Rejected by a counterexample. An operator starts an earlier copy, learns that it is stale, and copies the current disk over it. Both have run once since the copy, so they have the same name, and mix. |
| A random step, and the highest wins | The names differ, but the stale copy wins half of the time, and silently hides the other's writes. |
| A random step, and each volume lists its earlier names | Chosen. A volume is ignored only if the winner once had its name. Anything else stops the start. The list grows by about 30 bytes for each rename. |
| Fail the start if the list cannot grow | A start must be able to delete a leftover store from a full disk. A missing name only makes a later copy stop a start, so the error is logged. |
| `init` writes `volume-ID-0` | A wiped monitor has another ID, so the next deployment would stop it (bug 179). |
| Delete the ignored copies | A copy can be the last intact one if the live volume is damaged. They stay, and each start names them. |
| Deploy the version-only `superblock` with the seed | A deployment onto a directory of release 0.4.0 would then overwrite its live superblock. |

`restore` writes a volume, because its store does not fit into a small file. If that directory is deployed again over a monitor that was wiped since, the start is refused, and nothing is lost.

## The migration

Release 0.4.0 treats a directory without `superblock` as empty, so that name must exist at every step. The migration copies the superblock into `migration/`, replaces the original by one that
holds only version 6, moves each database, and renames `migration/`. Before the replacement, the earlier release finds its disk unchanged, and the next migration starts again. After it, that release refuses the directory.

A flat copy over a migrated directory brings back an old superblock, so the earlier release can run on that copy. Ignoring the copy at the next upgrade would then lose its writes. The volume therefore
records the term and index at which it was migrated, and a flat log beyond that stops the start.

## What a name cannot protect

A copy of a *running* monitor has the live name until the next rename. If it is copied back during that same run, or after a kill and before the next start, it overwrites live files. Only files that
are never modified would avoid that, and RocksDB's `CURRENT` and manifest are. Such a disk is stale or damaged within the fault budget, and without a reboot its write marker exposes it.

`incarnation` and `cluster-directory` stay beside the volumes. They belong to the messenger and the client library, which already recover from an outdated one.
