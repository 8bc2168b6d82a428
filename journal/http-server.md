# The HTTP server

**Problem.** The JDK's server gives a connection a thread from its first byte and has no hook to close one. Its limits were enforced by interrupting
threads, which had already missed the [writes of headers](bugs/unread-headers.md), and by system properties for the whole JVM.

| Option | Assessment |
|---|---|
| Jetty | Less code of our own, but a second network stack in a storage node that has about 15 MB to spare. Displacing pending connections would need code anyway. Not built or measured |
| Netty's codec | Chosen. It already ships, and shares `ConnectionLimiter` and BoringSSL with the other ports. The order of pipelined requests and the blocking writes are our code |

## Measurement

A storage-only node with TLS and no table, scraped every 2 s. Both builds ran at the same time on three busy cores, so the times show only that nothing became much slower.

| | JDK (0.1.0) | Netty, with pause detection |
|---|---|---|
| Resident MB, scrapes 15 to 45 | 131 to 135 | 131 to 133 |
| Resident MB, scrape 5 | 141 | 142 |
| 2,000 small requests to a gateway on one connection, three runs | 3.0, 1.5, 1.2 s | 2.2, 1.2, 1.1 s |

The throughput of large S3 objects was not compared.
