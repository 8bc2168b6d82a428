# Forty readers on small machines

## Problem

At 400,000 changes/s, 10 readers of full rows and 30 of four columns take 720 MB/s: 115 and 21 bytes a change. With warm workers, this was the limit of the
`dunmore` profile on 48 one-core workers and 8 two-core gateways ([hardware](../docs/scale.md#hardware)).

## Experiments

Each is one unverified run of one to four minutes on the same table. All had 20,000 lookups/s and the scans.

| Offered | Layout and change | A reader gateway's MB/s in; out | Result |
|---|---|---|---|
| 400,000 | All traffic on all 8 gateways, chosen by the clients | 6 to 112; 10 to 132 | About 340,000/s. Readers 20 s behind and falling; fetches of staged rows took 0.5 s |
| 400,000 | Readers on 5 gateways, lookups on 3, writers on 10 workers | 180 to 290; 44 to 106 | About 330,000/s. Readers fell behind faster |
| 300,000 | The same, with a changelog cache of 1.8 GB, not 225 MB | 43; 110 to 155 | Held. Fetches took 30 ms. Readers recovered from a lag of over 12 s |
| 400,000 | The same, with 9 driver machines, not 7 | 43 to 63; 115 to 152 | Commits held for 100 s, with a p99 of 1.2 to 2.0 s. The readers of one gateway fell 25 s behind |
| 400,000 | Two workers became reader gateways, with 3 readers each | 73 to 89; 40, on those two | Worse. They were saturated, and their readers left the cache |

## The collapse

The second row received three times what it sent. The cache held 4 s of changelog, and readers of full rows are slower than narrow ones, so after one stall they
were further apart than that. Each reader then fetched every file for itself, the narrow ones five times what they sent. That took the gateway's cores, and
20 to 30 MB/s from every worker, which doubled the commit rounds. No reader could return from that state.

A gateway that is not a worker has no buckets to cache, so a fifth of its memory now goes to the changelog cache, mostly from SQL's share. The runs had
`--memory 7g` and a cache of 1.8 GB, of which 30 s were for live readers; the merged rule gives that node 1.4 GB. This moves the threshold and does not remove it.

| Not built | Assessment |
|---|---|
| Fetch only the selected columns for a reader outside the cache | Bounds a gateway's input by its output. [Built since](single-stream.md) |
| Hold back the leading readers | Makes one slow client everybody's latency |
| Gateways relay to each other | The input is a quarter of the bytes; the output is the limit |

## The limit

A two-core machine sent 115 to 150 MB/s while it received 50, depending on its host. Five of them are just short of 720 MB/s, and the paused reader needs
another 90 in each direction. The lookups filled the other three. The workers had about 20 idle cores in all, but a one-core machine cannot serve readers, and the table
needs the disks of many machines. Two or three more gateways would probably carry 400,000/s; that exceeds 64 cores and was not run.

The drivers were near their limit too: four cores decoded and hashed about 90 MB/s beside 2,900 lookups a second.

## Separate gateways

A snapshot's changes leave a gateway in one burst, just when the owners fetch the next snapshot's rows from it. On separate gateways, and without the
collapse, a fetch took 30 to 60 ms, against 490 ms. The two causes were not separated. `bench --pin` selects the gateways of each kind of traffic.
