# Damage excused a stale disk of the only monitor after an upgrade

**Found by** a model that tested the fix of [bug 193](bug-193-proven-rollback-is-served.md).

**Symptom.** The first start after 0.4.0 was on an earlier copy with an unreadable store. The monitor served it.

**Cause.** An only voter that has lost its log's end may serve if its store is at the marker's last index. A marker of format 1 has no index, and its 0 matched the empty store.

**Fix.** That exception needs a known index. The test is `test_damaged_copy_is_stale_although_the_marker_has_no_last_index`.
