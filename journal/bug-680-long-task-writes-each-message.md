# Bug 680: in a long task, each send was written by itself

Found by a study of daemons that fall behind. After a short CPU shortage, a daemon that sent from tasks never caught up.

**Cause.** Once the standby thread had seen one handler twice, the shard took it for blocked, and that handler wrote each of its messages itself: 9.7 us in place
of 0.33 us. So the next task had more to send, and was longer still.

**Fix.** A handler always queues its sends, and the standby thread or an I/O thread writes them. That also holds for the peers of other shards, which
the first patch had left out. With `separate_handler_thread`, handlers still write for themselves, at a cost that does not grow with the backlog.

**Test.** `LongHandlerTest.AnotherThreadWritesItsSendsForThePeersOfEveryShard`: 16 system calls of the handler before, none now.
