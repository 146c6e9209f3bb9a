# A handler's exception unwound through the application's loop

**Found by** reading `ApplicationDriver`.

**Symptom.** A handler must not throw, and on a library thread an exception ends the process. With `application_loops`, it left
`process_events` or `shutdown`, where the application could catch it and continue.

**Cause.** The dispatch code does not restore its state while it unwinds. The thread's running delivery pointed to a destroyed object, which
the next `Session::call` reads. After an exception from a last `on_reset`, the driver stayed in the state `finishing`, for whose end the
messenger's destructor waits. Both consequences follow from the code; the test shows only that the exception escaped.

**Fix.** The functions of the driver that run handlers are `noexcept`.

**Test.** `ApplicationLoopDeathTest.ExceptionFromAHandlerEndsTheProcess`.

**Wrong guess.** That unwinding would confirm the unhandled message. The destructor of its `PendingDelivery` resets the session instead.
