# A revocation ignored all but the first certificate of its file

**Found by** a tester of certificates, a model, as a lead. The lead engineer, a model, reproduced it.

**Symptom.** `seqlink auth revoke-certificate` exited with 0 for a file with a process's old and new certificate. The second stayed valid.

**Cause.** The command took every file for one chain, whose later certificates are issuers.

**Fix.** It exits with 2 and revokes nothing if a later certificate is no authority's. Revoking all of them was rejected: each takes its own commit, so a failure would leave a part revoked.

**Test.** `test_file_with_the_old_and_the_new_certificate_is_refused` failed before. It also revokes a certificate that is followed by its issuer.

**Three holes,** from the tester of the operator's tools, a model. The second certificate still passed if it had `CA:TRUE`, which Debian's `openssl req -x509 -CA` sets, if it followed a
line without a newline, or if it was indented. Each later certificate must now have signed an earlier one or itself, and the number of `BEGIN` and `END` lines must match the parsed
certificates. The three cases of `test_second_certificate_is_refused_in_any_form` failed before. So did a fourth, from another tester: a DER certificate after a PEM one.
A file with binary data is now refused.
