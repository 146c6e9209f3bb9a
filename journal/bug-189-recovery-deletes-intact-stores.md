# The advised recovery deleted two intact stores

**Symptom.** One of three monitors lags by 20 keys. Each of the others has one flipped bit in its last segment, in an entry that its store holds. `seqlink status` called both disks empty and advised
`seqlink monitor recover --yes`. Afterwards the cluster was healthy, and no file held any of the 20 keys.

**Cause.** Three rules, each plausible alone. Damage in the last segment quarantined the whole disk, although later writes held the vote. A quarantined disk counted as empty, so the recovery chose the lagging log. And
the quarantine was deleted as soon as the disk was initialized again, on the assumption that every recovery is a safe one.

**Fix.** [Disk repair](disk-repair.md) replaces all three. The cluster now needs no operator in this case, whether or not the stores were flushed.

**Tests.** `test_damaged_logs_beside_a_lagging_monitor_lose_no_key`, `test_damage_in_each_file_of_a_majority`, and the check `last_copy` of `monitor_simulator --subject damage`.
