# A revocation ignored all but the first certificate of its file

**Found by** a tester of certificates, a model, as a lead. The lead engineer, a model, reproduced it.

**Symptom.** `seqlink auth revoke-certificate` exited with 0 for a file with a process's old and new certificate. The second stayed valid.

**Cause.** The command took every file for one chain, whose later certificates are issuers.

**Fix.** It exits with 2 and revokes nothing if a later certificate is no authority's. Revoking all of them was rejected: each takes its own commit, so a failure would leave a part revoked.

**Test.** `test_file_with_the_old_and_the_new_certificate_is_refused` failed before. It also revokes a certificate that is followed by its issuer.
