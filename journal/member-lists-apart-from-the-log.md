# Keeping the member list apart from the log's entries

**Problem.** A repair keeps a prefix of a damaged log, and the replica took its member list from that prefix. A prefix from before a growth lists one member, which is a quorum
([bug 600](bug-600-reinstate-forms-second-cluster.md)). One from before a removal lists monitors that are gone ([bug 613](bug-613-shrunk-cluster-cannot-recover.md)).

## Options

The first three were rejected on paper.

1. **Check `committed_state` in `reinstate` only.** That field is in the log's metadata, so it is lost with the log or its end. The first start after a repair also overwrites it. `monitor recover` would still count the old list.
2. **Append the latest list to the prefix.** That invents an entry at a position at which other logs hold another one.
3. **Write the list into the superblock before the log write.** After a crash between the two, the source of a recovery would list a fork that its log never held. The other fenced monitors would copy that log and vote
   in the old history.
4. **Write it into the superblock after the log write, before the write counts as complete.** Chosen. The replica uses the recorded lists only from a start on an abstaining or uninitialized disk until its recovery ends.

The superblock holds both the latest and the committed list. The latest decides quorums, as in Raft. Clients and peers are told only the committed one.

## What else had to change

- A log can now list a fork whose entry it lacks. `has_started_history` therefore also compares the position.
- A new fork can have a lower parent than an earlier one. `find_excluding_fork` and `find_conflicting_fork` no longer stop at the first fork.
- An empty log reports no log ID, so it reports the members without the forks. Otherwise the monitors of a cluster that was initialized again would stop for a conflict.
- The simulator's operator found that the superblock's copy of the *initial* list was written only at a start. A monitor that had never restarted, and whose log fell back to its first write, took the list of its
  configuration file (4 of the first 300 seeds). That copy is now written with the other lists, and fills any log that lacks it.

**Cost.** Disk format 7, which release 0.5.0 refuses. A change of the member list writes the superblock and its copy twice, on the log's thread. Other writes only compare the lists.

**Limit.** A disk that has lost both superblocks and its log has only its store's list. A disk of format 6 gets the lists from `committed_state` at its first start.
