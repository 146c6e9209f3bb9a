# `seqlink status` does not say why a monitor of release 0.2.0 cannot rejoin

Found by the tester of histories, a model. A monitor of release 0.2.0 returned after a forced recovery. It stayed `recovering`, and `seqlink status` said that it was waiting for two healthy monitors.

## Cause

A message that lists a fork has wire version 3, which release 0.2.0 drops. It must, because it would compute other versions. So no change of this release can let it rejoin.

## Fix

`seqlink status` says to upgrade a monitor of release 0.2.0 if a voter's term is in a later history than its own. The monitor still needs that upgrade.

## Test

`ClusterStatusTest.AdvisesAnUpgradeOfRelease02OnlyAfterAForcedRecovery` and the tester's script failed before.
