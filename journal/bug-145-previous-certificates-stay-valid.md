# The runbook of a removal left the earlier certificates valid

**Found by** the tester of the operator's tools, a model, as a lead. The fixer of those tools, a model, reproduced it.

**Symptom.** A daemon's directory was deployed, and `cluster renew` ran without a new copy, as for a machine that is down. The revocation of the certificate in the cluster's directory exited
with 0, and the deployed one still wrote. The runbook for removing a monitor revoked 1 of its 3 certificates. A removed monitor's certificate is refused as a nonmember's, but only
until its name is used again.

**Cause.** A revocation names a key. Each renewal draws a new key and overwrote the only record of the previous one, so the operator could not revoke it.

**Fix.** A renewal first saves the replaced certificate in `NAME/previous-certificates/`, and the runbooks revoke each. A missing or unparsable certificate does not stop the renewal that repairs it.

**Rejected on paper.**

- Revoking by name changes what a log entry does, and earlier releases would ignore it.
- Revoking the earlier certificates with each revocation would cut off a process that has not received its renewal yet.
- Renewing with the same key would not replace a leaked one.

**A mistake in the first version.** A renewal by root left the new directory to root, which `test_commands_of_root_keep_the_owner` showed.

**Limit.** The certificates that earlier releases replaced are recorded nowhere. Only a replacement of the authority ends them, as the runbook says.

**Tests.** `test_runbook_revokes_a_daemons_certificate_from_before_its_renewals` and `test_runbook_revokes_every_certificate_of_a_removed_monitor` run the manual's commands, and failed before.

**Cost.** One more durable file for each process in each renewal.
