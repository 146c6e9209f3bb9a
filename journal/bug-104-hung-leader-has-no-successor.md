# A leader with a hung store has no successor

Found by the tester of the runbooks, a model. After two leaders had resigned, the third one's store hung, and no write completed for 30 s.

A monitor that had resigned made no offer for 10 minutes, in case the load had made it slow, and a leader without an offer never resigned. Such a monitor now
sends its estimate in another field, and the leader compares only its disk's latency with that. A leader that is slow for its link or CPU still waits for the cooldown.

Test: `SlowLeaderScenarioTest.LeaderWithAHungStoreIsReplacedByMonitorsThatHaveResigned`. No cost is known.
