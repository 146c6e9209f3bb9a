# A forced recovery undid a revocation

**Found by** a model's triage of the known issues.

**Symptom.** Two of three monitors confirmed a revocation and lost their disks. After `monitor recover`, the revoked administrator wrote a key.

**Cause.** A revocation was a log entry like any other, and a forced recovery or a restore gives up entries. Its copies outside the log only fed the transport.

**Fix.** A revocation is never undone, so any trusted copy proves it, in any history. A monitor refuses the requests of every key that it knows from any source, and a leader commits those that its log lacks.
The consensus and the recovery have no part in that.

| Place that knows a revocation | Use |
| --- | --- |
| `authority/revoked-keys`, which `auth revoke-certificate` writes | Copied to the credentials of each monitor and administrator, also of later ones |
| A monitor's `credentials/revoked-keys` and `cluster-directory` | Loaded at its start, and exchanged with the members. The first outlasts a wipe, and a restore under a new cluster ID |
| An administrator's `credentials/revoked-keys`, and `revoked-keys` beside its configuration file, which lists its own revocations | Its client answers a monitor's `Directory` with the keys that this lacks. That precedes the `RECOVER` request on the same channel |
| The `cluster-directory` of any other process | Unused. A tenant could revoke an administrator, and so could a revoked monitor (bug 261) |

**A report is weaker than a member's word.** The first design on paper added reported keys to the set that the members exchange. A revoked administrator could then have revoked everybody permanently, through one
isolated monitor. So a report stays on its monitor, is committed with the reporter's keys, and ends with the reporter's revocation. It does not reach the transport, where it could cut that monitor off from the informed ones.
Sending the keys in the `RECOVER` request was rejected, because that covers no restore. Revoking again after the recovery was rejected, because the key could write in between.

**What no fix can cover.** If no running monitor and no administrator who has connected holds any copy, all their inputs equal those of a run without the revocation. In that run the certificate is valid, and must be able to
force a recovery. Deploying a wiped monitor from the cluster's directory, or any `seqlink status` from there, ends that state. A report is held in memory, so a monitor that restarts before the commit needs the next one.

**Tests.** `test_forced_recovery_keeps_a_revocation`, once for each surviving copy, and `LostRevocationTest`.
