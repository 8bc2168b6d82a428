# Round trips of 400 ms between all nodes stopped the cluster

An independent test with delaying TCP proxies gave the lead (G17). Four nodes committed at round-trip times up to 280 ms, each commit then in up to 2.8 s.
At 400 and 560 ms, requests got "No coordinator leader answered". Without the delay they resumed in 0.5 s, and no acknowledged row was missing.

[measured-timeouts.md](../measured-timeouts.md) has the cause and the fix.
