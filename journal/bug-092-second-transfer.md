# A finished sync is discarded

Found by the tester of the monitors, a model. A monitor copied 200 MiB twice, the second time for two entries.

After its sync it copied the log from the first monitor with the highest position. That one had just synced too, and had no log, which started another
sync although three others held the entries.

After an answer that the log is trimmed, recovery now asks each other counted monitor whose log ends in the target's term, and syncs only if none of
them reaches the target. The install depends on the copy's end, not on its provider, so the safety argument is the same. Putting the log's base in
the probe reply was rejected on paper: earlier releases would not send it, and under load only one monitor has the highest position.

Tests: `CopySourceTest.CopiesAnotherLogInsteadOfTheStoreOfATrimmedOne` and `SyncsIfTheOtherLogEndsBelowTheTarget`.
A sync that is needed starts up to one round trip for each monitor later.
