# Revoking a renewed certificate cut nothing off

**Found by** the tester of the operator's tools, a model.

**Symptom.** After `cluster renew`, the revocation of a process's current certificate exited with 0. A revoked administrator applied 20 of 20 writes, and a revoked monitor stayed the leader.

**Cause.** A renewal keeps the connections, so peers knew only the previous certificate, which was not revoked.

**Fix.** A process that learns of the revocation of its own certificate closes the connections that are older than it, and peers refuse the new ones. A client replaces its connections
with the monitors at the renewal itself, so that the leader decides its access in log order, without waiting for the client to learn anything.

**The tester of this fix** found that its two halves defeated each other for a daemon. That reaches the monitors as a client, so they closed its connection before it could learn of the revocation, and it kept its
peers. A refusal by a monitor now ends the older connections too: `test_revoked_daemon_loses_its_peer`. A daemon that reaches no monitor keeps them until it does.

**Rejected.** Replacing every connection at each renewal: a renewal of a whole cluster would cause a handshake storm, and an election.

**Limit.** The previous certificate stays valid until it is revoked or expires, as the runbook says. A daemon or monitor of an earlier release keeps its old connections.

**Tests.** The three cases of `test_revocation_after_renewal.py` failed before.

**Cost.** One certificate handshake with each monitor for a client's renewal.
