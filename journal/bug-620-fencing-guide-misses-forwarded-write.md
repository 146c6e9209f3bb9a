# Bug 620: the fencing guide let a forwarded stale write overwrite an acknowledged one

**Found by** a tester of 0.5.0, who built a service from the guide. A replica's worker was delayed while it held a forwarded write, and applied it after the next holder's.

**Cause.** The worker checked only `is_fenced`, which is false for the forwarding daemon. The epoch check ran only in the handler.

**Fix.** The guide's worker repeats both checks under the lock that orders the writes. The next holder's request is dispatched only after `on_map_change` has stored the new epoch, so a
write that passes the check precedes it. The guide also says that a rejected write may be on other replicas, and how versions that begin with the token repair that.

**Test.** `test_worker_rejects_a_forwarded_write_of_the_previous_holder`. Its daemon is compiled from the guide's code blocks.
