# Bug 125: a list's `limit` above 10,000 is reduced silently

Found by the tester of clients' histories, a model.

## How it showed

A `limit` of 10,001 returned 10,000 entries, although the header promises `invalid_argument`.

## Cause

Only the monitor looked at the limit, and reduced it.

## Fix

The client refuses it.

## Test

`RequestRouterTest.ListLimitAboveThePageLimitIsRefused`.
