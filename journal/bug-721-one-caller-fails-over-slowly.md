# Bug 721: with one calling peer, failover took 1 s

**Found by** the benchmarks of 0.5.0. It was a known issue.

**Symptom.** A daemon that only one peer called was flagged after about 1 s.

**Cause.** Daemons that send no requests keep the initial probe timeout of 600 ms. The second witness waited that long, and they set the cluster's median.

**Fix.** The median omits initial timeouts, and the [neighbors](bug-672-daemon-with-one-peer-is-never-flagged.md) probe with that median.

With four real daemons and one caller, a pause was flagged after 259 to 270 ms in three runs on a loaded machine. Release 0.5.0 set no flag within 3 s in that setup. The one-way entries of
`examples/replicated_log` still take 0.8 to 1.0 s. The likely cause is the limit on Pings after such messages, which was not checked.

**Tests.** `UnresponsiveTest.InitialTimeoutsOfIdleDaemonsDoNotDelayTheFlagForTheOnlyCaller`.

**Cost.** In a mostly idle cluster, the few busy daemons' view of the network's delays decides.
