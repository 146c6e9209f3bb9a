# Daemons that rebound without a quorum could not reconnect

**Found by** the tester of the network, a model.

**Symptom.** Each dialed the other's old port until the quorum returned.

**Cause.** The old port closed after 2 s, whether or not the map had the new one.

**Fix.** A member passes the port of its own map entry to `Messenger::set_published_port`, and that port stays open.

**Test.** `ClusterRebindTest`.

**Cost.** The old port stays in use up to 1 s longer, or for the length of the outage.
