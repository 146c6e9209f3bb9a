# Bug 470: two messengers shut down each other from their handlers

A handler of messenger A shuts down messenger B, whose `on_reset` shuts down A. A program that ends as soon as either side ends does this.

**Symptoms.** With application loops, B's `on_reset` runs inside A's handler, on the same thread. A's shutdown then finished its shard and destroyed
its handlers, including the running one. With the library's threads, each thread joined the other permanently.

**Cause.** `shutdown` skipped its wait only if the innermost running handler was one of its own.

**Options.** Checking all nested handlers of the calling thread fixes only the first symptom. Never waiting inside a handler would break handlers that destroy
another messenger.

**Fix.** `ShutdownWait` records which handler waits for which messenger. A shutdown whose wait would close a cycle only starts the stop, as it does in the
messenger's own handler. The destructor waits later.

**Test.** `ApplicationLoopTest.HandlerSurvivesAShutdownByTheMessengerThatItShutsDown`, with both kinds of threads.
