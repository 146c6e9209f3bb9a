# A lease does not count suspended time

Found by a tester of 0.5.0, a model. After an emulated suspend, a program ran for 7.8 s beside the next holder.

## Cause

Validity used `CLOCK_MONOTONIC`, which stops in a suspend.

## Fix

It uses `CLOCK_BOOTTIME`. The library's timers cannot, so a wait for a loss reads that clock every 250 ms.

## Test

`LockFaultTest.LockIsNotHeldAfterASuspendOfOneTtl`, which wraps `clock_gettime`. No machine was suspended.

## Cost

Four wake-ups a second for each lease whose loss is awaited.
