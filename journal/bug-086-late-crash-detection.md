# Bug 86: a crash took 6 to 8 s to show

**Found by** the testers of the cluster library and of client histories, both models. There are three triggers.

**Peers on one host.** The verdict needed refusals from two hosts if the cluster had them, but only a peer with a session dials. It now needs
no more hosts than the daemon's own last status counts for its peers. The leader's count of the reporters was not used: it misses
the peers that are cut from the monitors, and one host's firewall would then be enough. Test: `CrashWithOnePeerIsDetectedWithinASecond`.

**Just after a pause.** A monitor ignores the close of a connection whose latest echo is over 3 s old, and the first status after a
pause echoes a heartbeat from before it. The agent now sends another status at once if a heartbeat is 2 s newer than the previous
one. Test: `CrashJustAfterAPauseIsDetectedWithinASecond`.

**Behind a port proxy: open.** A proxy accepts each dial and closes it, which is no refusal. A listener that evicts handshakes under overload
looks the same, and a refusal overrides the protection of overloaded daemons, so this was not changed. A daemon without any peer
also still takes 8 s, because its neighbors do not learn of the closed connection in time.
