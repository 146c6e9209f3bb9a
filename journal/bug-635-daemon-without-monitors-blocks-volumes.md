# Bug 635: a daemon without monitors blocked the object store's volumes

**Found by** a tester of 0.5.0.

**Cause.** Such a daemon stays available, because its peers hear it. It rejects each request for a later epoch with `unavailable`, and the client kept it as a primary.

**Fix.** After that error the client leaves the daemon out of its table, and probes it until it answers a request for the current one. The fencing guide gives that rule.
Flagging the daemon in the map was rejected: an application without `min_map_epoch` can still use it, and a cut near the monitors would flag many.

**Cost.** The first writes to that daemon wait for its rejection, which takes 4 s.

**Test.** `write_beside_daemon_without_monitors` in `test_object_store_outages.py`.
