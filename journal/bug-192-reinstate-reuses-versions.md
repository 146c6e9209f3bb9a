# `reinstate` after a rollback reuses versions

**Symptom.** The only monitor's directory was replaced by an earlier copy. Its write marker showed that, and the monitor refused the disk. After
`seqlink-monitor reinstate`, the next write got the version of a lost one, and a compare-and-set with the lost version applied.

**Cause.** Only a forced recovery started a history. `reinstate` gave up writes too, but continued the log at the next index.

**Fix.** `accept_lost_writes` appends the first entry of a new history to the stopped disk, with the same function as a forced recovery. The state machine
then raises versions, map epochs and incarnations as it always has. Kept writes keep their versions.

| Option for a disk with other members | Outcome |
| --- | --- |
| Start a history there too (argued) | Its term exceeds the cluster's, so one `reinstate` beside a healthy quorum would stop that quorum |
| Leave the disk as it is (argued) | It counts toward a recovery quorum although it may lack acknowledged writes |
| The disk abstains | Kept. It catches up if the others suffice, and otherwise can be the source of `seqlink monitor recover` |

A history's first term used to be a whole second, so two runs of `reinstate` on one copy within a second would have shared their versions. The term now
includes the clock's fraction.

**Test.** `test_reinstated_earlier_copy_reuses_no_version`, which fails with the programs of 0.4.0.
