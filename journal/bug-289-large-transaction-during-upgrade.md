# Bug 289: a large transaction during an upgrade timed out

**Symptom.** While a monitor of release 0.4.0 led, a transaction with a value of 100,000 bytes waited for its whole
`request_timeout` and failed with `outcome_unknown` and "no quorum answered", in each of the three steps of a rolling upgrade.
The guide promises `unavailable`, which a transaction of one byte got. Nothing was applied or lost.

**Cause.** The client relied on the old monitor's `INVALID_ARGUMENT`. But 0.4.0 refuses an unknown field above 16 KiB before it
parses the request, so its response has no `request_number`. The client took it for the answer to a probe, and kept waiting.

**Fix.** The client sends no transaction to a monitor of 0.4.0, and fails it itself. The monitor's directory shows its
release. The answer to a probe shows the leader's, by `has_known_operation`, which covers a new follower that forwards to an old
leader. The old check of the response stays, because a follower's leader can change between the probe and the request.

Two other options were considered and not built:

- Match the response without a number to the oldest large attempt. A forwarding follower drops such a response.
- Send an empty transaction first. That costs a log entry for each client, permanently.

**Test.** `test_transaction_is_refused_until_the_last_monitor_is_upgraded`, against the programs of 0.4.0. It does not cover
forwarding.
