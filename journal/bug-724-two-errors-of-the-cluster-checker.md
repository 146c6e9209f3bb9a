# Bug 724: two errors of the cluster simulator's checker

**Found by** the simulator, with seed 8007542, and the review of the changed checks.

**Symptom.** The checker called a mark-down false. And it accepted any session without a connection as the evidence for a flag.

**Cause.** The daemon of that seed had no connection to any peer, its only peer reported it, and no monitor heard it. So the verdict followed the documented rule. Its cut from the monitors was one-way, and the checker
took the map updates that still arrived for answers to its statuses.

**Fix.** Only a message over a path that works in both directions is an answer. A dial is evidence only after the product's minimum wait of 0.5 s, and only for a session that has been connected. The product is unchanged.

**Tests.** `ClusterSimulationRegressionTest.SeedsThatFailedInRelease050Pass`.
