# Bug 206: nothing limits what a client stores

**Problem.** A client stored 1 GiB under its own prefix, despite a read-only grant for it.

| Option | Verdict |
| --- | --- |
| Count the bytes under each prefix `NAME/` | Not built. It misses granted prefixes, and an upgrade would have to scan the store in log order |
| Charge each key to its last writer | Kept. It costs one more record for each key of a tenant, and a lookup for each overwrite. That cost has not been measured |
| Refuse at the leader, before the proposal | Not built. Pending writes would pass the limit together |

The leader logs the writer's quota with the write, and the state machine decides. The refusal is stored as the write's result, so a
delayed retry cannot apply later. A read grant for exactly `NAME/` now replaces the default access.

**What went wrong.** Only transactions stored the details of their result, so a refused put at first returned success with `is_applied` false.

**Not covered.** Stored results of transactions, which expire after 10 minutes, and keys last written under release 0.4.0.
