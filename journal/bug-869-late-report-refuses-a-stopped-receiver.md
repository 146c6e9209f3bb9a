# Bug 869: a late report made a stopped receiver look overloaded

Found by a tester, a model. A regression from [the receiver's report](queue-report.md).

**Symptom.** A handler blocks for 3 s, at a tenth of the capacity. 423 of 1,500 calls were refused, and none with release 0.5.0.

**Cause.** The last confirmations before the stop had no record to travel with, and arrived during it. The window took that for a moving queue whose timed message was late, and capped the backlog.

**Fix.** After a gap of over a target delay, the first progress that finds the timed message late does not cap an open window, unless it completes that message. A queue moves again, and a stopped peer does not.

**Cost.** Before a receiver that needs over a target delay for each message, the cap starts one message later.

**Test.** `StoppedReceiverTest.LateReportOfEarlierProgressRefusesNoMessage` fails without the fix.
