# A killed start left a later write ID than its copy's confirmed writes

**Found by** the fixer of the disks, a model, while arguing the safety of a fix for the regression of [bug 154](bug-154-write-marker-is-ignored-or-erased.md).

**Symptom.** The only monitor's directory is copied. The original's next start is killed in the `fdatasync` of its first log write. The copy then runs, at the same path or another, and confirms a write. The
original started again without a quarantine, within 10 trials for each choice of path.

**Cause.** A marker follows its write, so a kill between them leaves a write ID that no marker shows. Both directories took a random step from one ID, and the larger step counted as the later disk.

**Fix.** Before its first log write, a process stores that write's ID in its marker file, as a reservation. A start skips the reservations of its monitor at every path, so a later start has later IDs. A reservation
quarantines nothing. The only voter raises a former path's marker once a later write is durable, or at once if it cannot store the reservation.

| The first start at a new path is killed | That directory, moved or copied | Its original, if it was copied |
| --- | --- | --- |
| Before the reservation | No marker has changed, so it starts | Starts |
| Between the reservation and the first marker | No marker is above its ID, with or without the write, so it starts | Starts, with IDs above the reservation |
| Later | Its ID is at least that of each marker, so it starts | Is quarantined |

Whichever directory confirms a write first has by then stored a marker above every ID of the other. A killed start can make a few more writes before its first marker, which the next random step of up to 2^32
fails to pass with a probability of their number in 2^32.

**Rejected on paper.** A step that grows with `CLOCK_BOOTTIME`. Two killed starts add two steps, which exceed the one step of a later start.

**Tests.** `test_directory_whose_start_was_killed_cannot_serve_after_its_copy` kills at that `fdatasync` with `strace`. Before the fix, its two cases of a killed original failed with the wrong answer. Its two cases
of a killed copy are what undid the earlier fix of bug 154, and failed at the quarantine of the original.
With the later raise but without the skip, that test finds the wrong answer for a killed copy too.

**Cost.** One `pwrite` to tmpfs and one more listing of the markers for each start. A start whose first write fails now uses up IDs too. The skip ends at 2^40, after about 500 such starts in a row, which then
forgets the order. So a marker now counts as later up to 2^42, and that of an unrelated disk does with a probability of 2^-21 instead of 2^-23.

**Lead,** from the tester of the disk fixes, a model, by reading. After two killed starts, neither write ID of a copy equals its original's marker, so that marker is not raised. The only monitor's original was still
quarantined in 4 of 4 trials, because it compares its disk with the copy's marker too. Several voters were not tested.
