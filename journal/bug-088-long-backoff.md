# A message for a restarted peer waited up to 4 s

**Found by** a model that read the history of the tests.

**Symptom.** The simulator's bound of 1 s had been raised after 33 of 1,000,000 seeds failed it.

**Cause.** The backoff after a peer's exit reached twice the dial window, also while a message waited.

**Fix.** It is at most 1 s while a message waits, and a first message reschedules a longer one. Otherwise it reaches the window, at most 2 s.

**Tests.** The simulator's two earlier checks are restored. `DialSchedulerTest` covers the rescheduling.

**Cost.** A dead peer is dialed two to four times as often. That was not measured.
