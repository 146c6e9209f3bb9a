# Bug 480: a receiver that defers its confirmations slows its sender to 8 messages a second

A Python test that sends 50,000 messages before it receives the first one sometimes timed out. On a loaded machine, 48 of 169 runs of that loop hung,
and each that finished had taken at most 1 s. With a sleep after every hundredth message, the loop always hung, while release 0.4.0 finished it in 2.9 s.

The first guess was the memory window of a stalled peer. A debugger refuted it: the admission window was at its minimum of 2, although the receiver had dispatched every message.
`strace` showed that the receiver wrote only at its ticks.

Taking an event can make a `DispatchReport` due. The messenger looked for output only after a handler had confirmed or sent something, so with deferred confirmations the report waited
for the next tick, 250 ms later. Every sample then exceeded the target delay. The simulator writes after every call, and so could not show it.

A link now queues its output at the end of each turn. `LateDispatchTest.DeferredConfirmationsDoNotCountAsLateDispatch` hung in 3 of 3 runs without that.
