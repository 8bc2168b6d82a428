# Round trips of 400 ms between all nodes stop the cluster (open)

## Symptom

An independent test with delaying TCP proxies gave the lead (G17). Four nodes committed at round-trip times up to 280 ms, each commit then in up to 2.8 s.
At 400 and 560 ms, requests got "No coordinator leader answered". Without the delay they resumed in 0.5 s, and no acknowledged row was missing.

## Cause

By reading: the election timeout is 300 to 450 ms, and `QuorumCheck` waits 400 ms. Neither grows with the round-trip time.
At a load average of 160 on 32 cores, one test's new cluster did not form in 60 s, probably for the same cause; it left no log. Sixteen clusters whose nodes
were paused at random for their first 30 s all served a request within 6 s afterwards.

## Why it is open

No fix was attempted. Longer constants only move the limit, and delay every failover (G25). A fix has to derive these timeouts, and those of
leader discovery and suspicion, from measured round trips.

## Test

`RatisGroupTest.continuesWithARoundTripTimeOf600Millis`, which is expected to fail.
