# STOP-8: idle SQL clients blocked all queries of a gateway

An independent stress test paused four clients after their first batch. A key query then had no reply for 240 s.

## Cause

A query keeps its thread while it waits for its client. A queued query is no refusal, so the gateway's stall monitor saw no pressure.

## Fix

A query that has been queued for 5 s ends the one whose client has not read for the longest time, if that is at least 5 s. The error follows the batches
already sent. Counting the queue as pressure in the stall monitor would have closed whole connections, also those of paused stream readers, which hold no SQL thread.

A client that takes over 5 s for one batch can now lose its query while the gateway is full.

## Test

`SqlEngineTest.endsQueryOfIdleClientWhenAnotherWaits`.
