# A monitor kept the name of every killed client

**Found by** the tester of the monitors, a model.

**Symptom.** 118 to 276 bytes remained for each client that ended without closing, and a scan of them ran each second.

**Cause.** Every peer's disconnect registered its name in the directory of monitors, which erases nothing.

**Fix.** Only a monitor's name is registered. This file covers the names; the growth of an idle log is a separate cause.

**Test.** `NodeTest.KeepsNoNameOfADisconnectedClient`.

**Measured.** The tester's script reads the resident size, which also follows the peak number of sessions. With the fix it gave 133 bytes
for each client at a load average above 130 on 32 cores, and 0 at 86. A heap profile after 2,000 killed clients showed no live allocation
for each of them.

**Cost.** None.
