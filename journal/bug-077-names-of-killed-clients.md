# A monitor kept the name of every killed client

**Found by** the tester of the monitors, a model.

**Symptom.** 118 to 276 bytes remained for each client that ended without closing, and a scan of them ran each second.

**Cause.** Every peer's disconnect registered its name in the directory of monitors, which erases nothing.

**Fix.** Only a monitor's name is registered. This file covers the names; the growth of an idle log is a separate cause.

**Test.** `NodeTest.KeepsNoNameOfADisconnectedClient`.

**Cost.** None.
