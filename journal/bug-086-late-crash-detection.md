# Bug 86: a crash took 6 to 8 s to show

**Found by** the testers of the cluster library and of client histories, both models. There are four triggers.

**Peers on one host.** The verdict needed refusals from two hosts if the cluster had them, but only a peer with a session dials. It now needs
no more hosts than the daemon's own last status counts for its peers. The leader's count of the reporters was not used: it misses
the peers that are cut from the monitors, and one host's firewall would then be enough. Test: `CrashWithOnePeerIsDetectedWithinASecond`.

**Just after a pause.** A monitor ignores the close of a connection whose latest echo is over 3 s old, and the first status after a
pause echoes a heartbeat from before it. The agent now sends another status at once if a heartbeat is 2 s newer than the previous
one. Test: `CrashJustAfterAPauseIsDetectedWithinASecond`.

**Behind a port proxy, or without any peer.** A proxy accepts each dial and closes it, which is no refusal, and a daemon without peers has nobody to dial it.
400 ms after the close of a monitor connection without a later status, the leader now picks a daemon on each of up to 6 hosts, which probes the port at once.
After 750 ms, refusals or closes from two hosts are a crash, unless one witness has had an answer or has a connection. A listener that evicts
handshakes under overload also closes connections, so a close does not count against a daemon whose statuses a CPU shortage has delayed.
An answer also voids the peers' refusals for that close, so the rule makes one false mark-down impossible that existed before.

A probe by the monitor itself was rejected on paper: a firewall that rejects the traffic between a host and the monitors would look like a crash.
With any daemon of a host as its witness, 18 simultaneous crashes missed the 1 s on 3 of 4 seeds: some witnesses had never probed that network, so their
refusals did not count. Peers and daemons with neighbors now come first.

Tests: `CrashBehindAPortProxyOrWithoutPeersIsDetectedWithinASecond`, `CrashOfMostDaemonsWithoutPeersIsDetectedWithinASecond`,
`OneAnswerRefutesTheRefusalsAfterAClosedMonitorConnection` and `check_crashes_without_peers`.

It needs release 0.4.0 on the leader, the witnesses and their monitors. The only daemon of a cluster has no witness, and a proxy that accepts and
then waits looks like a pause. Both take up to 10 s.

## Why those two cases cannot meet 1 s

The promise on the other side is that a running daemon is not marked down for a lost monitor connection alone. Take a crash at time 0, and a second run in which the daemon lives:

- **The only daemon.** A middlebox resets its monitor connection at time 0, and the SYN of its next dial is lost. TCP repeats that after 1 s. Until then, the monitors see a close and no further
  packet in both runs, and no other daemon exists. A verdict within 1 s in the first run is therefore a false one in the second.
- **Behind a proxy that waits.** The same happens to its monitor connection, and the proxy's SYN to the daemon is lost too. Each witness sees a connect and no answer in both runs.

The first argument assumes that monitors do not probe daemons. Such a probe would narrow the second run to a firewall that rejects the monitors in both directions while clients are served. That is a common fault,
and marking the only daemon down gives no application another one to use. So the first case is a decision, and only the second is impossible. Both are unheard after 3 s, and down within 10 s.
