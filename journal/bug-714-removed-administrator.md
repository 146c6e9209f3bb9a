# Bug 714: ending the access of admin.0 broke the cluster's directory

**Found by** a tester, who followed the runbook that ends an administrator's access for `admin.0`. `cluster issue` and `set-address` then failed with `not_found`, so not even `admin.0` could be issued again.

**Cause.** Four commands took the cluster's ID and monitors only from that file.

**Fix.** `ClusterLayout::find_reference_config_path` uses another administrator's file, or else any process's. A command that acts at the monitors still needs `--config`, so that its events name the right actor.

**Test.** `test_removed_administrator.py`.
