# Delivery in the first seconds of traffic

**Problem.** `rehearsal` delivered its first changes after 3.9 s, and later ones after 0.3 s.

**Method.** Three nodes and the driver on four cores, 18,750 changes/s and 12 readers, with `-Xlog:class+load` in each process. The first commits took 0.4 to 0.9 s, but their
delivery 1.9 to 3.0 s, so the readers were late.

| Guess | Finding |
|---|---|
| C2 takes the cores of delivery, which has the same priority | Not confirmed: 2.5 s with C2 at `nice` 17 against 1.9 s, one run each |
| The nodes have never served a stream | 0.5 s from the first ticket to the first batch. The warm-up now also commits, streams and scans through its gateway, and has eight columns of six types |
| The client | 1.5 s in the class initializer of zstd-jni, which links every function of the library through `java.lang.foreign`. The first compressed batch ran it, and every reader of the process waited |

A client now links zstd in the background when it creates its allocator, so before it first writes or opens a stream. Doing so at the connection would charge commands that read no rows.

With both changes, the longest delivery on two nodes, warm-up included, was 0.65 and 1.0 s in two runs side by side.
