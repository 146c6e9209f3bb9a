# Bug 914: `cluster renew` succeeds under an expired authority

**Symptom.** The command exited with 0, and peers refused every new certificate. So did `cluster issue`, `seqlink credentials` and the library's `issue_credentials`.

**Cause.** Nothing compared the authority's validity with the time.

**Fix.** All of them get their issuer from `create_credentials_issuer`, which now fails before any file is written if the authority, or an issuer of it, has expired. Each caller
supplies its remedy. An authority that is not valid *yet* still issues, because those certificates become usable.

**Test.** `test_expired_authority.py`, which also follows the remedy.
