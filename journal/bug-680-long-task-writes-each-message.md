# Bug 680: in a long task, each send was written by itself

Found by a study of daemons that fall behind. After a short CPU shortage, a daemon that sent from tasks never caught up.

**Cause.** Once the standby thread had seen one handler twice, the shard took it for blocked, and that handler wrote each of its messages itself: 9.7 us in place
of 0.33 us. So the next task had more to send, and was longer still.

**Fix.** A handler always queues its sends, and the standby thread or an I/O thread writes them. That also holds for the peers of other shards, which
the first patch had left out. With `separate_handler_thread`, handlers write only the first sends of a small round for themselves.

**Test.** `LongHandlerTest.AnotherThreadWritesItsSendsForThePeersOfEveryShard`: 16 system calls of the handler before, none now.

## Measurements

All on 4 CPUs of a machine with heavy other load, alternating with 0.5.0. The new build also has the fixes of bugs 669, 670 and 681.

One daemon with 192 peers starts 20,000 replicated writes a second on 2 CPUs. It shares each CPU with 4 busy processes for 30 s, and with 12 more from 3 to 6 s.

| Build | Slow operations | Longest stall | Admitted p99 | Refused of 600,000 | CPU time for a message |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 454,206; 462,849; 437,310 | 21; 24; 18 s | 30; 35; 29 s | 66,678; 64,526; 67,692 | 57; 60; 49 us |
| Fixed | 0; 0; 0 | None | 1.7; 2.3; 1.8 s | 24,348; 84,833; 55,586 | 18; 21; 19 us |

The daemon now catches up, but does not reliably refuse less. The tester's script measures a send in a long task at 1.3 times one in a short task, against 29.

A mesh of 12 daemons that keep up, each with 1,500 replicated writes of 4 KiB a second, shows no cost above the noise. Its latencies varied sixfold between equal runs, so they are omitted.

| CPU time for a message | 0.5.0 | Fixed |
| --- | --- | --- |
| One shard | 35.1; 35.1; 34.5 us | 33.6; 35.8; 34.3 us |
| Two shards | 38.0; 36.9; 36.7 us | 39.2; 37.0; 34.6 us |
