# A redeployment over a wiped disk deleted the store

**Found by** the tester of the disk fixes, a model.

**Symptom.** Three monitors had each started on an empty directory and not restarted since. After their unused directories were copied over them, they deleted their tables and served 0 of 20 keys.

**Cause.** Such a process kept writing to segment 1, which the copy replaces. No segment was left whose directory ID could show the mix.

**Fix.** `Volume::create` reopens the log after its first write, so the process continues in segment 2. The start is then refused, as the README says. That error also comes before the one that had
advised the removal of `db-3`, the live store after a sync.

**Rejected on paper.** One guard for this and an interrupted copy, by a manifest later than `CURRENT`. This store was opened only once, so the copy replaces its only manifest, and a crash leaves a later one too.
A refusal of each unused superblock beside a `SUPERBLOCK_COPY`: a crash between the two writes of the first start leaves that.

**What remains.** Nothing repairs this disk ([bug 134](bug-134-second-copy-destroys-the-store.md)). By reading, the mix still goes unnoticed if the only run since the wipe was one of release 0.3.0.

**Test.** `OverwrittenDiskTest.WipedDiskThatHasNotRestartedIsRefused` failed before the fix.

**Cost.** One more segment file after an empty start.

**Since release 0.5.0,** an unused directory holds only a seed file, which is ignored beside any volume ([volume directories](volume-directories.md)). The test is
`test_unused_disks_copied_over_replaced_ones_lose_no_key`.
