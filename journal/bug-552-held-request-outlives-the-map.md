# Bug 552: a request that outlived its daemon's shutdown was never fenced

A daemon shuts down its `ClusterMember` and creates another, while its workers still hold requests. A client takes over and writes through the new one. The workers then apply the old holder's requests.

**Symptom.** `is_fenced` stayed false for them, so older writes followed newer ones. A random C program met this under a load that kept a long queue in front of its worker.

**Cause.** A fence marks the sessions of the messenger that gets the map. One that has shut down gets none.

**Fix.** The end of a shutdown fences every client's session, before it unlocks the data directory for a successor. A worker then drops its request, as a crash would have.
The client has no confirmation of a deferred request, so its reset notice returns it. Handlers that run during the shutdown are unaffected.

Rejected: a rule that workers must finish before a successor starts. Nothing would report a program that breaks it.

**Test.** `FencingTest.ShutdownFencesTheRequestsThatWorkersStillHold`.
