# A child that was forked during a static's initialization hung

**Found by** the tester of the Python fixes, a model.

**Symptom.** One thread created the first `Messenger` while another forked workers. In 3 of 80 runs, a worker blocked in `__cxa_guard_acquire`.

**Cause.** The child inherited the locked guard of a function-local static, without the thread that was initializing it.

**Fix.** The libraries' guard variables were listed by `nm`.

| Statics | Fix |
|---|---|
| Both registrations of fork handlers | They run at load time |
| The logger, IPsec-MB's functions, the keys of `BlockCache` and of the connections' buffers | `get_fork_safe_static` initializes them under a mutex that `fork` takes |
| fmt's classic locale, in the configuration reloader | The time is formatted from its fields |
| Python's context variable | It has no guard now |
| OpenSSL's initialization and the TLS provider's | None: they are inside an `OpenSslScope` |
| Python's set of messengers, pybind11's local internals | None: their initializers keep the GIL |

Statics inside other projects' shared libraries were not examined.

**Rejected, by reasoning.** glibc's `pthread_once` repeats an interrupted initializer in the child, but the logger's takes spdlog's mutex, which would stay locked.
Creating the logger at load time would ignore one that the program registers.

**Test.** All five cases of `ForkInitializationTest` failed before. They pause inside the initializer, by the linker's `--wrap`. The buffers' keys, the locale and the context variable have no test.

**Cost.** `fork` waits for a running initializer, and runs the library's handlers also before the library's first use.

## A regression: fork deadlocked in the application's allocator

**Found by** the tester of these fixes, a model.

**Cause.** The registration at load time put the library's handlers inside the application's. With the allocator locked, the child freed memory, and the parent waited for threads that allocate.

**Fix.** The handlers are registered again at the first use, and only the outermost call has an effect. OpenSSL's are part of the same set, because two racing registrations could invert the lock order.

**Rejected, by reasoning.** Freeing nothing in the child leaves the parent's deadlock.

**Tests.** `OpenSslScopeEndsBeforeTheApplicationLocksItsAllocator` and `ChildHandlerFollowsThatOfTheApplication` failed before.

**What remains, by reading.** An allocator must register its handlers before the library's first use. Unlike in release 0.3.0, a call such as `set_log_level` counts, and the tester of the final fixes, a model, saw 3 of 3 children hang after one.
`ForkInitializationKnownIssueTest` is the expected failure. Exempting the logger was not tried: `fork` would then hold the allocator's lock while it waits for an initializer that allocates. A fork that has begun before the second registration still has the load-time order.
ThreadSanitizer reports the two orders as an inversion if a program with such an allocator forks both before and after its first use: the test's first version did.
