# Bug 907: tenants within their quotas stopped all monitors

**Symptom.** The disks filled without a warning, and every monitor exited. Deleting the keys did not always free the space.

**Cause.** Nothing read the free space. The retained log, the store's garbage and the copy of a sync had fixed sizes or none.

**Fix.** `SpaceGuard`; see [the design](monitor-disk-space.md). A sync that would not fit does not start.

**Tests.** `SpaceScenarioTest` gives the simulator's disks a capacity. `test_disk_space.py` fills a tmpfs with table files and with blob files.
