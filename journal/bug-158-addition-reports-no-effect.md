# `monitor add --wait` reported no effect after its addition had committed

**Found by** the tester of histories, a model, as a lead. The fixer of the operator's tools, a model, reproduced it.

**Symptom.** The quorum was lost during `--wait=100`. After one `--timeout`, the command exited with 3 and "no quorum answered", which means that the request had no effect. The monitor was a member.

**Cause.** The wait returned the error of its own query as that of the command.

**Fix.** The wait continues through an outage. If it expires, the command prints the last member list that it has seen, and exits with 3, as the manual says.

**Test.** `test_wait_of_an_addition_outlasts_an_outage` failed before.

**Cost.** None.
