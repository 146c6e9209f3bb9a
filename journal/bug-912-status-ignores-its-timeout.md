# Bug 912: `status --timeout 30` reports no quorum after 2 s

**Symptom.** With a name lookup of 5 s, `kv put` succeeded, and `status` printed "quorum: none" for a healthy cluster. `monitor recover` judged the monitors the same way.

**Cause.** Both limited the wait for each monitor to 2 s, so that one dead monitor does not delay the report.

**Fix.** `wait_for_cluster_status` applies that limit only once a monitor has answered. Until then it repeats the request for `--timeout`, or for `--wait`.

**Cost.** If every monitor is down, the report now takes the whole timeout, 10 s by default.

**Test.** `test_host_names.py` delays each DNS answer by 3 s.
