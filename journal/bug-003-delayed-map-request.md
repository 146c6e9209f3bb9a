# A delayed copy of an administrator's map request applied again

**Found by** the testers of the cluster, of histories and of the clients, all models.

**Symptom.** A client lost its path to the leader for 1.1 s or more. Its `hold`, `retire`, `set_timers` or `end_maintenance`
succeeded through a follower. When the path returned, the lossless session delivered the first attempt, which reverted a later
confirmed change or retired a restarted daemon.

**Cause.** Only store writes had a retry identity.

**Fix.** A change has a random `request_id`, and takes two requests. The first changes nothing: it ends the call if the map has the
requested state, and otherwise returns an epoch. The second carries that epoch, and always creates an epoch whose command records
the ID. The leader looks the ID up in the 500 stored commands, and refuses a request whose epoch precedes them. A client also
passes the IDs of its changes with an unknown outcome with its next change, which does what `first_pending_number` does for writes.

The leader decides all this before it proposes. Releases 0.2.0 and 0.3.0 store a command's bytes and ignore the new field, so a
mixed cluster keeps equal digests, and no version gate is needed.

**Designs that were rejected on paper.**

- Retry records for map commands, as the reports suggest. That changes what an entry does, so it protects nothing until every member
  is upgraded, and a returning old monitor would diverge.
- A store write without effect as a marker before or after the command. A failover can separate the two entries.
- Only a condition that the named records have not changed since the client's epoch. A lost attempt beside any other change, such as
  the crash of the daemon that is being retired, gives `outcome_unknown`, and a request for many daemons can starve.
- Only the ID in the command. A request that changes nothing creates no epoch, so a late `end_maintenance` still ends a later start.

**Tests.** `DelayedRequestTest` replays every request of a real client later; all four cases fail with the monitor of 0.3.0.
`AdminRetryTest` covers a new leader, copies in one proposal and discarded epochs.

**Cost.** A change takes two commits instead of one. A client or a leader of an earlier release behaves as before.
