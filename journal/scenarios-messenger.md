# Failure scenarios 1 to 32

`SessionScenarioTest` and `SessionSeedTest` run in the simulator; the others use real sockets.

| Row | Test |
| --- | --- |
| 1 | `FaultOffsetTest.CutAtEveryByteDeliversCleanly` |
| 2 | `ReconnectTest.LostFinalReplyIsRepairedByTheOtherSidesDial` |
| 3 | `ReconnectTest.BreakingEachReplacementOfABusyLinkDeliversCleanly` |
| 4 | `ReconnectTest.FirstSendRacesWithACutInboundHandshake` |
| 5 | `ReconnectTest.WithheldAcksCauseNoDuplicates` |
| 6 | `ReconnectTest.RebindUnderLoadKeepsSessionsAndReplacesConnections`, `SessionScenarioTest.OldConnectionCarriesTrafficUntilItsReplacementIsAccepted` |
| 7 | `ReconnectTest.ReplayCarriesTheBytesFromSendTime` |
| 8 | `SessionScenarioTest.RestartBesideAHalfEstablishedSessionNeedsFewHandshakes` |
| 9 | `SessionScenarioTest.CutOfTheSurvivingOfTwoCrossingDialsNeedsNoFurtherSend` |
| 10 | `SessionScenarioTest.ThousandSimultaneousRedialsEachEndWithOneConnection`, `ReconnectTest.SimultaneousRedialsEndWithOneConnection` |
| 11 | `ReconnectTest.CrossingClosesLeadToOneNewSession` |
| 12 | `ReconnectTest.RebindWhile200PeersDialReleasesTheOldPort` |
| 13 | `IncarnationTest.RestartedSenderNeverPrecedesItsOldBacklog` |
| 14, 15 | `IncarnationTest.ReceiverRestartedOnTheSameAddressGivesTheSenderANotice` (the messenger's part of row 14) |
| 16 | `IncarnationTest.DelayedAcksOfAnOldSessionConfirmNothing` |
| 17 | `SessionScenarioTest.PausesOf30SecondsLoseNothingAndACrashGivesANotice` |
| 18 | `ReconnectTest.PartitionBeyondSessionTimeoutResetsBothSidesOnce` |
| 19 | `HandlerTest.ConnectionIsReplacedWhileTheHandlerWaitsForALockWhoseHolderSendsAndCloses` (at most 10,000 messages/s; `lock-cycle-soak.md` has the full rate) |
| 20 | `HandlerTest.HandlerClosesItsOwnSessionAndCannotWait` |
| 21 | `HandlerTest.HandlerRepliesWhileAnotherThreadCloses` |
| 22 | `SessionScenarioTest.HundredsOfRestartsDuringThousandsOfDialsConverge`, `RestartTest.ManyPeersRestartWhileTheyAreDialed` |
| 23 | `MemoryTest.PeersWithHeldMessagesLeaveInboxSpaceForAHealthyOne` |
| 24 | `SessionScenarioTest.ThousandsOfCutsInsideMessagesLeakNoBudget`, `MemoryTest.CutsInsideMessagesLeakNoBudget` |
| 25 | `RingTest.SaturatedRingOfHandlersThatMustSendKeepsMoving`, `CycleTest.RepliesThatCannotFitEndInOneDeadlockReset`, `SessionScenarioTest.LongSaturatedRingSurvivesAPausedDaemonAndAPausedConsumer` |
| 26 | `HandlerTest.BlockedConsumerCausesBackpressureWithoutReconnects` |
| 27 | `SessionScenarioTest.HundredPeersBlackholedFor10MinutesStayWithinTheLimit`, `MemoryTest.StuckPeersLeaveSendQueueSpaceForAHealthyOne` |
| 28 | `FaultOffsetTest.BlackholeAtEachStepDeliversCleanly` |
| 29 | `ReconnectTest.DroppedSynsEndEachAttemptAndDeliveryFollowsTheHeal` |
| 30 | `ReconnectTest.BlackholedConnectionIsReplaced` |
| 31 | `SessionScenarioTest.PartitionOf30SecondsKeepsTheSessionAndOneOf5MinutesResetsIt` (the messenger's part) |
| 32 | `MemoryTest.AcceptsResumeAfterTheDescriptorLimit` |
