# A damaged disk that was repaired at once fired no alert

**Found by** the tester of deployment, a model.

**Symptom.** A verification found damage on a follower's disk three times. Prometheus, with every documented rule and a scrape every 15 s, fired no alert.

**Cause.** `seqlink_monitor_disk_damaged` was 1 for about 0.4 s, until the monitor exited. The next process quarantined the disk and synced onto the same drive, and no series showed that.

**Fix.** `seqlink_monitor_disk_quarantined` is 1 for the lifetime of that process, and the rule includes it. It also covers damage that a start finds.
Keeping the first gauge at 1 would need no new rule, but the two states need opposite actions: a restart clears the second, and a monitor in the first must not be restarted.

**Test.** `test_quarantine_is_exported_after_the_repair` fails without the fix.

**Limit.** The state is not stored, so another restart before the next scrape hides it.
