# Bug 732: `status` gave no advice, or one without effect

The operator of `monitor_simulator --subject advice` found this in 4 of the first 1,500 seeds, and then in 4 of 6,000.

**Cause.** With only empty disks that had adopted an old list, no monitor counted as waiting, so nothing was advised. And if a start could not load a record outside the map, `reinstate` called the disk complete, each time that it was advised.
In the second sweep, any store within reach of the most recent log counted as usable, even if no monitor could copy it. And an empty voter that took itself for a nonmember did not count as waiting.

**Fix.** `status` advises a restore whenever every monitor that answers is empty. `reinstate` reports the damaged record. Stores that cannot be copied count only if they are a majority.

**Test.** The check `useless_advice` of that simulator, and `MonitorAdviceTest.AdviceEndsRareOutages`.
