# Bug 904: a daemon that overloads a worker beside two tenants waits for up to 1.1 s

**Open.** Found by the last recorded check, in 4 of 4 runs. Release 0.5.0 had up to 2.1 s.

One daemon and two tenants offer a worker of 5 ms five times its capacity. The daemon gets three quarters of the worker, and its median wait is 0.6 to 1.1 s. Three tenants pass.

It is not diagnosed, no fix was tried, and it has no test. [Bug 876](bug-876-daemon-calls-end-weights.md) has the same setting.
