# A second cluster kept serving beside one that was not upgraded

**Found by** seed 175 of `monitor_simulator --subject node`, after an unrelated change had shifted its schedule. No release had the bug.

**Symptom.** A monitor is initialized as a cluster of its own, under a name that votes in another cluster. It enables feature version 2 at once, and then ignores every peer that supports only version 1. So it
never reads the probe that would stop it.

**Fix.** Probes pass the feature check. They carry no vote and no entry.

**Test.** The simulator's check `second_cluster`.
