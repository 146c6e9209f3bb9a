# Bug 732: `status` gave no advice, or one without effect

The operator of `monitor_simulator --subject advice` found both, in 4 of the first 1,500 seeds.

**Cause.** With only empty disks that had adopted an old list, no monitor counted as waiting, so nothing was advised. And if a start could not load a record outside the map, `reinstate` called the disk complete, each time that it was advised.

**Fix.** `status` advises a restore whenever every monitor that answers is empty. `reinstate` reports the damaged record.

**Test.** The check `useless_advice` of that simulator.
