# Bug 849: an MTU fault on 22% of a daemon's paths marked it down

**Found by** a tester of the attempt at [bug 822](bug-822-mtu-fault-with-one-good-path.md), a model, on real processes. That attempt caused it, and no release has it in this form.

**Symptom.** Each of 60 hosts sent a large call to each other once in 20 s. With 13 bad paths of 59, the daemon was down after 26 to 51 s, in 3 of 3 runs.

**Cause.** A bad path is reported for as long as it lasts, and a good one for 3 s after each large message. The rule compared those two counts.

**Fix.** The attempt is undone. It has no test of its own, because the simulator's sessions are either idle or always busy.
