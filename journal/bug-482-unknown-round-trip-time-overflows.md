# Bug 482: admission doubles an unknown round-trip time

`AdmissionController::update_window` adds twice the base round-trip time to its target delay. That time is `Duration::max()` until a session's first stall, so the product overflowed
in every session with a backlog. It wrapped to -2 ns, which is nearly the intended zero, so the optimized build behaved correctly.
UndefinedBehaviorSanitizer stopped over a hundred tests.

An unknown time now adds nothing. `LateDispatchTest.BacklogIsSampledWithoutABaseRoundTripTime` covers it in the `asan` stage.
