# Bug 741: a client accepts any incarnation of a monitor

**A limit.** It is in [the limits of the monitors](limits-of-the-monitors.md), where refusing every lower incarnation locked a client out. That page left the servers' rule by process age to try. It was examined on paper, and not built.

| Option | Counterexample |
| --- | --- |
| A client that knows an earlier process makes the monitor take a higher number | Any client's certificate could then reset a monitor's sessions with the other monitors, three times for each process |
| A client refuses a lower incarnation only if that process has started earlier | The later process need not be the member. It can be [a second process](bug-740-second-process-disconnects-a-needed-voter.md) that answers the client and never supersedes the voter. The client would then refuse the voter until one of them restarts |

Only consensus decides which process of a monitor's name is current, and it fences the other. So an old process gives the client no wrong read or write, and refusing it would only cost availability.

**Test.** `IdentityProvenLimitTest.ClientRefusesAMonitorsIncarnationBelowOneThatItHasMet` is the expected failure.
