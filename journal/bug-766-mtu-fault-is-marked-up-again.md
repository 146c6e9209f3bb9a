# Bug 766: a host with too small an MTU was marked up during the fault

**Found by** a tester, a model. Release 0.5.0 has it too.

**Symptom.** Peers sent small calls, and a few of them large ones too. The daemon was down for `no_progress` after 9 s, and up again 1 to 6 s later.

**Cause.** A witness's `transmit_stall` fell from 8.6 s to 0.6 s at a reconnect, probably because a small call passed. Its report ended, and too few witnesses remained.

**Fix.** A witness keeps its report about such a daemon for up to `progress_timeout_s` and 6 s, while its oldest message is still unconfirmed.
Keeping it until a large message is confirmed was rejected on paper: a hung worker, or the end of the large messages, would keep a repaired host down.

The reports of the down daemon about its own messages are unchanged, and a fault in only that direction was not tried.

**Test.** `PeerObserverTest.ReportOfNoProgressOutlastsAReconnectWhileOldMessagesWait`. The tester's script had failed in 4 of 4 runs, and passed in 3 of 3.

**Cost.** After the repair, a daemon that takes long to confirm its backlog is marked up as much as 11 s later.
