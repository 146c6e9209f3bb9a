# Bug 787: `monitor recover` of 0.5.0 times out with six monitors and a silent seventh

**Found by** a tester of the fix of bug 770, a model. That fix caused it.

**Cause.** Each monitor waits 2 s for a silent member's revoked keys. The command of 0.5.0 asks the monitors in sequence, so it needs 12 s, and by then the first answers are too old for its second round.
It succeeds with `--timeout 30`. This release's command asks all monitors at once, and takes 4.3 s.

**Not changed.** A monitor could answer the first round while its query runs, but a revoked key could then fence some monitors before another refuses it. The changelog lists this as a break: use this release's command. It has no test.
