# A watched value ended other tenants' locks

Found by a tester of 0.5.0, a model.

## Cause

A renewal followed a probe, whose response waited behind the watches' values on the follower's forwarding channel. So did the renewal, while that channel was full.

## Fix

A late renewal also goes to the leader directly, which is the fix of bug 647. The leader no longer holds a renewal for a full channel of reads.
Small forwarded responses still share their channel with large ones.

## Test

Those of bug 647. The tester's script loses 0 of 40 locks.

## Cost

None.
