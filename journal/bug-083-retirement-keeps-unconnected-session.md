# Bug 83: a retirement did not reset a session that had not connected

**Found by** the tester of the cluster library, a model.

**Cause.** `Peer::observe_incarnation` reset only an open session.

**Fix.** A retirement resets any session, if an incarnation of that peer was known before. Otherwise the retirement may be old, as in the first map
after a restore, and the messages wait for the peer's next boot.

**Test.** `RetirementResetsASessionThatHasNotConnected`.
