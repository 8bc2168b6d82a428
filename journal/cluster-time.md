# Cluster time

## Problem

Cluster time was the median of the wall clocks. When two of three clocks jumped 31 days ahead for 13 s, writer sequences
expired (a retried commit was summed twice), a consumer expired, and the head's timestamp stayed 31 days ahead, so
`at_time` missed every later row.

One number had two jobs. Expiry needs a time that never runs ahead of real time. `at_time` needs the wall-clock time, which
must jump after an outage. After a restart, a wrong clock and a long outage look the same.

## Options

| Option | Why not |
|---|---|
| Follow a jump only after it has lasted some minutes | A longer jump, or a start with wrong clocks, still expires everything. After a suspended machine wakes, snapshots get times that are hours early |
| Slew the time | An outage of two days takes weeks to make up, during which `at_time` is wrong |
| Store wall-clock times, and keep a list of gaps that expiry skips | The writer cutoff is a function of the manifest, so its format changes. A jump of all clocks still leaves the head in the future |
| A time of each table, kept by its committer | An idle table loses its age at every takeover, and pins need another clock anyway |
| **Store a time that never jumps, and convert it for users** | Chosen. No expiry code changes, and a wrong conversion can be corrected afterwards because no file holds it |

None of the others was built. The price is that the conversion must survive the loss of the coordinators, so the catalog
copy holds it, and that an outage extends retention by its length.

## Details that were wrong at first

- A new leader cannot start from the last log entry alone: an idle cluster would lose its idle time, and a committer could
  already have used a later one. Nodes send the time that they kept with their first requests of a term. They do not send it
  afterwards, since a running maximum would follow the fastest monotonic clock.
- A paused leader reads old heartbeats, which look like a backward jump and could cancel the step of a real restart. A delay
  only lowers a sample, so each node's offset is the maximum over 1 to 2 s.
- Adding each correction of under a second to the time for good would let a wall clock that runs twice as fast drive expiry.
  The correction is measured from a fixed base, and becomes a step when it passes a second.
