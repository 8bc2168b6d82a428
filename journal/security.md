# TLS, tokens and rights

## Problem

No port authenticated or encrypted, and there are four protocols: Flight, the node-to-node transport (which carries Raft and storage), Iceberg's
REST catalog, and S3, whose clients cannot send a bearer token. Actions were being added while this was built.

## Certificates

| Option | For | Against |
|---|---|---|
| Every node holds the authority's key, and issues its own certificate at each start | One directory for all hosts; nothing expires | Users add this authority to browsers and JVMs, so any node could impersonate any site to them |
| **One certificate for each host; the authority's key stays with the administrator** | Stock clients verify the host name as usual; own certificates fit | A new host needs one more run of `credentials generate` |
| One shared certificate with a fixed name | Simplest | Each stock client needs its own override of the host name check, and browsers have none |

There is no switch for tokens without TLS. The transport would need a second way to authenticate, and a bearer token in plain text protects little.

## Tokens

| Option | Result |
|---|---|
| Random secret, with its hash in the coordinator | S3's signature is an HMAC, so the gateway needs the secret and not a hash. Every unknown token costs a coordinator read |
| Rights signed into the token, and a revocation list | Tokens cannot be listed. Losing the coordinators would revive every revoked token |
| **The secret is the HMAC of an id; the coordinator records the id's rights** | A forged token is refused with one HMAC on the event loop. The coordinator stores no secret, and losing it invalidates tokens |

The first administrator cannot have a record, so ids that start with `root` have every right until a record revokes them. That also lets the
administrator recover tables after all coordinators are lost.

Each node reads the token list once a second (an unchanged list is not sent), and at once for a correctly signed id that it lacks. A linearizable read for
each call would revoke instantly, but would not end running streams, and would make health checks and metrics fail with the coordinator, just when they are needed.
So those accept the last known list, and everything on tables needs a list of the last 15 s.

`monitor` was added below `read` because Prometheus would otherwise hold a token that can read every row.

Rights are checked in one map, `OperationRights`, before the handler runs, and an unlisted operation needs `admin` on `*`. Refusing to start with an
unlisted action was considered; it would have broken the build whenever two changes crossed. SQL gets a `TableCatalog` with only `openTable` and
`listTables`, so a new table function cannot reach the coordinator unchecked. The caller is a `ScopedValue`: a handler that asks outside a request throws.

Checked by hand against a secured cluster with a token for one of two tables: Spark 4.1 and Trino 483 list and read that table through signed S3 requests and
are refused the other. PyIceberg, pyarrow's S3 client and JDBC are in the test suite. The black-box fault test ran for 90 s on three secured nodes
with separate certificates, with one node killed and one paused for 18 s: 7,856 acknowledged commits, no violation.

Surprises: Netty closes the channel before it reports a failed handshake, so a node with another cluster's credentials said only "the connection was refused or closed"
until the handshake event was handled. Python's `requests` lets `REQUESTS_CA_BUNDLE` override PyIceberg's `ssl.cabundle`, so the guide sets the variable.

## Cost

The method and the figures with BoringSSL are in [docs/operating/security.md](../docs/operating/security.md#cost-of-tls). No quiet machine was free, and the rounds differ by 26% among
themselves, more than the providers do. So the nodes were also sampled for 15 s in the second round (async-profiler, `ctimer`, 5 ms), counting the stacks that end in TLS code.

| Provider for Flight and the transport | Changes per CPU second | Share of samples in TLS |
|---|---|---|
| None | 10,767; 13,557; 11,740 | |
| **BoringSSL** (netty-tcnative, which Arrow Flight already brings) | 10,843; 13,494; 11,471 | 11.2% of 7,606 |
| The JDK's (`-Dio.netty.handler.ssl.noOpenSsl=true`) | 10,858; 11,527; 10,928 | 12.5% of 9,008 |

The guess was 2 to 4%, from the speed of AES-GCM, and that is about the share of BoringSSL itself. The rest is spread over coalescing writes into records and allocating a buffer for each,
with no other frame above 1%. Why whole runs lose less than the profile shows is not established; at a fixed rate, a slower node forms larger batches, which may hide it. The HTTP port uses the
JDK's TLS, because its server takes no other; S3 reads over it were not timed.
