| Row | Test |
| --- | --- |
| 45 | `MonitorClientTest.AppliesEachWriteOnceAcrossLeaderKillsAndPauses` |
| 46 | `RunbookTest.DaemonsAndClientsFollowMonitorsToNewMachines` |
