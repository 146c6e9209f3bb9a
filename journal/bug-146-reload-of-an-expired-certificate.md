# A reload replaced a working certificate by an expired one

**Found by** the tester of the operator's tools, a model, as a lead. The fixer of those tools, a model, reproduced it.

**Symptom.** A running monitor got a certificate that had expired, or was not valid yet. It logged `reloaded the credentials`, and every new connection failed. The manual says that an invalid edit is ignored.

**Cause.** A process leaves the validity period of its own certificate to its peers, because its clock may be wrong. That suits a start, which has no alternative. The reload used the same check.

**Fix.** While the current chain is valid by the local clock and the new one is not, the reload logs that once, and checks again each second. So a certificate that is deployed early takes effect when
its period starts. If neither is valid, the new one is used, as after a start. `replace_credentials` is unchanged: its caller decides.

**Tests.** `test_reload_keeps_a_valid_certificate_instead_of_one_outside_its_validity` and `test_certificate_is_reloaded_when_its_validity_starts` failed before.

**Cost.** Both chains are parsed each second while one waits. A `ca.crt` that changes together with such a certificate waits with it.
