# Bug 73: the `*_async` waits never yield

Found by the tester of clients, a model.

## How it showed

No other task ran for 15 s, during an outage of the monitors or beside a fast sender.

## Cause

A result that was ready, or the error of an outage, came back with no suspension point.

## Fix

Each wait yields once before it takes anything. During an outage, a watch waits 0.1 s before each error.

## Cost

One iteration of the event loop for each call. `receive_batch_async` shares it among its events.

## Test

`test_receive_async_yields_while_events_are_queued` and `test_watch_yields_during_an_outage` in `test_python_interruptions.py` fail on
0.3.0. In both scripts, the longest gap is 0.1 s.
