# Bug 623: two certificate names both held the object store's lock

**Found by** a tester of 0.5.0.

**Cause.** The lock's key was under each client's own name, while the objects and the table are shared.

**Fix.** The first client records its prefix in the map value `placement.lock_prefix`, and every client uses that. Another name needs a grant for it, and fails with `permission_denied` without one.
A fixed key would have been simpler, but would have needed a new grant in every existing installation.

**Test.** `share_lock_between_certificate_names` in `test_object_store_outages.py`.
