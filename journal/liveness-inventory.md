# Timers, failure detectors and retry loops

The liveness code grew by patches. This is its inventory at the release d315750 and at a06daf9, so that a simplification can be measured.

| | d315750 | a06daf9 |
|---|---|---|
| Timers, in the nodes and the Java client | 194 | 231 |
| Of those, in `client`, `cluster`, `coordinator`, `rpc`, `runtime`, `server` and `storage` | 153 | 187 |
| Failure detectors | 10 | 12 |
| Retry and hedge loops | 16 | 18 |
| Of those, under the node's budget | 0 | 3 |

**Nothing has become fewer yet.** The [budget](retry-budget.md) bounds the three loops that multiply load, and new features brought their own timers.
The next candidates are detectors 4 to 7 and 12, which each consult the first one and add a probe or a timeout of their own.

## Failure detectors

Counted by reading: each decides by its own evidence that a peer is not to be waited for.

| | Class | Watches | Evidence | Change since d315750 |
|---|---|---|---|---|
| 1 | `ClusterMonitor` | Every node | Heartbeats | |
| 2 | `RatisServer` | The Raft leader | Ratis's election timeout | |
| 3 | `ClientConnection` | A connection between nodes | Silence after a ping | |
| 4 | `PrepareRound` | An owner | Probes and suspicion, after a `GracePeriod` | An owner's error needs [a second opinion](failure-causes.md) |
| 5 | `Preparer` | A gateway | Pings and suspicion, after a `GracePeriod` | Only a broken link can count against the owner |
| 6 | `CommitterChannel` | The committer | The timeout of a poll | |
| 7 | `LookupRouter` | An owner | A timeout and suspicion | |
| 8 | `NodeHealth` | A holder's disk | Late transfers, then probes | Also failed transfers |
| 9 | `LeaderConnection` | The coordinator leader | A late answer, then probes of the others | |
| 10 | `Gateway`, in the Java client | A gateway | Silence, then a probe | An adaptive timeout |
| 11 | `CoordinatorService` | Its own node, as leader | Unanswered heartbeats of the other members | New |
| 12 | `DistributedScan` | An owner | A timeout and suspicion | New |

## Retry and hedge loops

Counted by reading. Periodic tasks, which simply run again, and the command line's waits are left out.

| | Class | Repeats | At d315750 | Now |
|---|---|---|---|---|
| 1 | `ReplicatedPut` | An upload, on a spare | At once | Budget and `Backoff` |
| 2 | `ReplicaReader` | A read, on the next holder | At once | Budget and `Backoff` |
| 3 | `LeaderConnection` | A coordinator request | Every 25 ms for 5 s | Budget and `Backoff` |
| 4 | `ReplicatedObjectStore` | A put, under a newer map | Polls every 50 ms | `Backoff` |
| 5 | `ClusterMembership` | Registration and heartbeats | After 50 ms | The same |
| 6 | `QuorumCheck` | A term check, on all members | After 10 ms | The same |
| 7 | `MemberRecovery` | Requests for reports | Every 50 or 500 ms | The same |
| 8 | `RepairLoop` | Offers | After 0.2 to 5 s | The same |
| 9 | `CommitterChannel` | Opening a session | Every 25 ms | The same |
| 10 | `Committer` | An attempt | After 50 ms | The same |
| 11 | `PrepareRound` | A prepare, on another worker | At once, three times | The same |
| 12 | `LookupRouter` | A lookup, on the next owner | Every 100 ms for 3 s | The same |
| 13 | `ClusterTable` | A maintenance request | Every 100 ms | The same |
| 14 | `RetryPolicy`, in the Java client | Any request | Backoff with jitter | The same |
| 15 | `RetryPolicy`, in the Python client | Any request | Backoff with jitter | The same |
| 16 | `CommitterSupervisor`, formerly `CommitterService` | The start of a committer | After 100 ms | The same |
| 17 | `ServedClusters` | A write of the cluster id | | Every second |
| 18 | `DistributedScan` | Part of a scan, on another node | | At once |

## Timers

A timer here is a `static final` constant that is a `Duration`, or has `NANOS`, `MILLIS`, `SECONDS` or `TICKS` in its name, and is no rate. A script counted them,
so a literal in a call is missed, and some are only thresholds. Struck names are gone, and bold ones are new; a renamed constant is both.

| Module | Class | d315750 | a06daf9 | Purpose | Constants |
|---|---|---|---|---|---|
| client | `BucketLocator` | 0 | 1 | Waits for the first map of buckets to nodes | **`FIRST_REPLY_TIMEOUT_MILLIS`** |
| client | `ChangelogMerger` | 0 | 1 | Refreshes the locations of a partitioned stream | **`LOCATION_REFRESH_INTERVAL`** |
| client | `FoldlakeClient` | 1 | 1 | Bounds the discovery of gateways | `DISCOVERY_TIMEOUT_MILLIS` |
| client | `Gateway` | 4 | 3 | Probes a silent gateway, and gives it up | **`CONNECTION_TIMEOUT_NANOS`**, ~~`LAST_GATEWAY_TIMEOUT_NANOS`~~, `RECHECK_NANOS`, `SILENCE_NANOS`, ~~`TIMEOUT_NANOS`~~ |
| client | `GatewayPool` | 2 | 2 | Runs those probes; finds new gateways | `CHECK_INTERVAL_MILLIS`, `DISCOVERY_INTERVAL_NANOS` |
| client | `RetryPolicy` | 1 | 1 | Caps the client's backoff | `MAX_DELAY_MILLIS` |
| client | `SuspicionTimeout` | 0 | 2 | Adapts the client's timeout for a silent gateway | **`MIN_NANOS`**, **`RECOVERY_NANOS`** |
| client | `Table` | 1 | 1 | Refreshes the client's bucket owners | `MAX_OWNERS_AGE_NANOS` |
| cluster | `PlacementPlanner` | 6 | 6 | Debounces and spaces generations of the placement map | `FIRST_MAX_DELAY_NANOS`, `FIRST_QUIET_NANOS`, `MAX_CALL_GAP_NANOS`, `MAX_DELAY_NANOS`, `MAX_SPACING_NANOS`, `QUIET_NANOS` |
| coordinator | `CatalogGate` | 0 | 1 | Holds requests while the catalog is checked | **`HOLD_TIME`** |
| coordinator | `ClusterMembership` | 1 | 1 | Repeats a lost heartbeat | `HEARTBEAT_TIMEOUT` |
| coordinator | `ClusterMonitor` | 6 | 6 | Holds heartbeats; suspects silent nodes | `HEARTBEAT_TICKS`, `OVERLOAD_SUSPICION_TICKS`, `OVERLOAD_WINDOW_TICKS`, `PREVIOUS_LEADER_SUSPICION_TICKS`, `SUSPICION_TICKS`, `TICK_INTERVAL` |
| coordinator | `CoordinatorClient` | 2 | 2 | Bounds one attempt of a request | `READ_ATTEMPT_TIMEOUT`, `WRITE_ATTEMPT_TIMEOUT` |
| coordinator | `CoordinatorProtocol` | 1 | 1 | Holds a probe until an election | `PROBE_HOLD_TIME` |
| coordinator | `CoordinatorService` | 2 | 3 | Runs the planner; ends a starved leader's term | `FIRST_PLANNING_INTERVAL`, `PLANNING_INTERVAL`, **`STARVATION_TIMEOUT`** |
| coordinator | `LeaderClock` | 0 | 2 | Estimates the wall clocks' offset | **`MAX_VETO_MILLIS`**, **`WINDOW_MILLIS`** |
| coordinator | `LeaderConnection` | 6 | 6 | Finds the leader, and leaves a silent one | `DISCOVERY_INTERVAL`, **`LEADER_CHECK_INTERVAL`**, `MAX_VERSION_AGE`, `PROBE_DELAY`, `PROBE_TIMEOUT`, `REQUEST_TIMEOUT`, ~~`RETRY_INTERVAL`~~ |
| coordinator | `MemberRecovery` | 6 | 6 | Collects reports before a member votes | `JOIN_TIMEOUT`, `LONG_INTERVAL`, `OVERRIDE_DELAY`, `REPORT_TIMEOUT`, `SHORT_INTERVAL`, `WARNING_INTERVAL` |
| coordinator | `QuorumCheck` | 2 | 2 | Confirms leadership, with a hedge | `HEDGE_DELAY`, `ROUND_TIMEOUT` |
| coordinator | `RaftMessageHandlers` | 1 | 1 | Bounds the wait for Ratis | `QUEUE_TIMEOUT` |
| coordinator | `RatisServer` | 0 | 1 | Bounds a step-down | **`STEP_DOWN_TIMEOUT_MILLIS`** |
| coordinator | `TableRecord` | 0 | 1 | Delays maintenance after a consumer advances | **`RELEASE_DELAY_MILLIS`** |
| coordinator | `TransportRpc` | 2 | 2 | Bounds Raft calls, and checks the peer during a long one | `LIVENESS_INTERVAL`, `REQUEST_TIMEOUT` |
| gateway | `CallDispatcher` | 1 | 1 | Limits the rate of refusals | `REFUSAL_INTERVAL` |
| gateway | `GatewayWarmUp` | 1 | 1 | Bounds the warm-up | `TIMEOUT_SECONDS` |
| gateway | `PinActions` | 1 | 1 | Expires a client's pin | `LEASE_DURATION` |
| gateway | `PollModerator` | 3 | 3 | Batches polls of the event loops | `BACKOFF_NANOS`, `POLL_INTERVAL_NANOS`, `WINDOW_NANOS` |
| gateway | `ReadLimiter` | 1 | 1 | Pauses a connection's input | `PAUSE_MILLIS` |
| gateway | `StallMonitor` | 1 | 1 | Ends stalled client calls | `CHECK_INTERVAL` |
| gateway | `TableRename` | 0 | 1 | Checks for a rename | **`CHECK_INTERVAL`** |
| iceberg | `IcebergHandler` | 1 | 1 | Bounds the wait for memory | `QUEUE_TIMEOUT` |
| iceberg | `ObjectResolver` | 2 | 2 | Expires and revalidates exported files | `IDLE_TIMEOUT`, `VALIDATION_INTERVAL` |
| iceberg | `SnapshotLeases` | 2 | 2 | Keeps exported snapshots readable | `READABLE_DURATION`, `SHARING_INTERVAL` |
| monitoring | `ActivityCollector` | 2 | 2 | Samples nodes for the console | `CALL_TIMEOUT`, `MIN_INTERVAL_MILLIS` |
| monitoring | `ClusterInspector` | 3 | 3 | Bounds and caches a status report | `LEADER_TIMEOUT`, `MAX_REPORT_AGE`, `TABLE_READ_TIMEOUT` |
| monitoring | `Diagnosis` | 2 | 2 | Sets the windows of warnings | `BACKPRESSURE_WINDOW_MILLIS`, `LAGGING_MILLIS` |
| monitoring | `MissingObjectSurvey` | 0 | 2 | Bounds the search for missing files | **`REFRESH_TIMEOUT_NANOS`**, **`TIMEOUT_NANOS`** |
| node | `HeapGovernor` | 6 | 6 | Admits large reads; resizes caches | `ADMISSION_TIMEOUT`, `COLLECTION_INTERVAL_NANOS`, `GROWTH_INTERVAL_NANOS`, `READ_GRANT`, `RETRY_INTERVAL`, `STREAM_GRANT` |
| node | `HttpRequestExecutor` | 1 | 1 | Ends stalled HTTP requests | `STALL_DURATION` |
| node | `LocalCluster` | 2 | 2 | Waits for a local cluster's start | `POLL_INTERVAL`, `START_TIMEOUT` |
| node | `NodeMain` | 1 | 1 | Logs a pending registration | `REGISTRATION_LOG_INTERVAL` |
| node | `NodeStatistics` | 2 | 2 | Bounds calls for counters | `CONNECTION_TIMEOUT`, `DESCRIBE_TIMEOUT` |
| node | `WarmUp` | 1 | 1 | Waits for registration | `REGISTRATION_TIMEOUT` |
| rpc | `ClientConnection` | 5 | 5 | Pings, retires and closes silent connections | `CLOSE_TICKS`, `HANDSHAKE_RETIRE_TICKS`, `KEEP_ALIVE_TICKS`, `RETIRE_TICKS`, `TICK_MILLIS` |
| rpc | `Connection` | 1 | 1 | Limits the rate of warnings | `WARNING_INTERVAL` |
| rpc | `ConnectionLimiter` | 1 | 1 | Closes unauthenticated connections | `PENDING_TIMEOUT` |
| rpc | `NettyTransport` | 2 | 2 | Closes idle connections | `CLIENT_IDLE_TIMEOUT`, `SERVER_IDLE_TIMEOUT` |
| runtime | `Backoff` | 0 | 2 | Delays retries, with jitter | **`FIRST_DELAY_NANOS`**, **`MAX_DELAY_NANOS`** |
| runtime | `ClockSteps` | 0 | 1 | Ignores small steps of the wall clocks | **`TOLERANCE_MILLIS`** |
| runtime | `CommitGate` | 0 | 2 | Guarantees elastic work its share | **`MAX_CLOSED_NANOS`**, **`PERIOD_NANOS`** |
| runtime | `SystemScheduler` | 2 | 1 | Bounds shutdown; ends idle threads | `CLOSE_TIMEOUT`, ~~`THREAD_KEEP_ALIVE`~~ |
| runtime | `WorkerPool` | 0 | 1 | Ends idle threads | **`THREAD_KEEP_ALIVE`** |
| s3 | `S3Files` | 1 | 1 | Bounds a silent S3 request | `SOCKET_TIMEOUT` |
| security | `CertificateAuthority` | 2 | 2 | Sets the validity of certificates | `MAX_CLOCK_SKEW`, `VALIDITY` |
| security | `S3Request` | 1 | 1 | Rejects old signatures | `MAX_CLOCK_SKEW` |
| security | `TokenService` | 2 | 2 | Refreshes tokens, and distrusts an old list | `MAX_LIST_AGE`, `REFRESH_INTERVAL` |
| server | `CatalogChecker` | 0 | 1 | Polls for a pending check | **`POLL_INTERVAL`** |
| server | `CatalogCopier` | 3 | 3 | Stores copies of the catalog | `CHANGE_INTERVAL_NANOS`, `POLL_INTERVAL`, `REWRITE_INTERVAL_NANOS` |
| server | `CatalogRecovery` | 0 | 1 | Bounds calls during a recovery | **`CALL_TIMEOUT`** |
| server | `ClusterTable` | 3 | 3 | Waits for and repeats maintenance | `MAINTENANCE_CHECK_INTERVAL`, `MAINTENANCE_RETRY_INTERVAL`, `MAINTENANCE_TIMEOUT` |
| server | `ClusterTableService` | 0 | 1 | Bounds an audit call | **`AUDIT_TIMEOUT`** |
| server | `CommitGroup` | 1 | 1 | Refuses a delayed commit | `BACKPRESSURE_TIMEOUT` |
| server | `CommitQueue` | 5 | 5 | Closes groups | `GROUP_INTERVAL_NANOS`, `LINGER_MILLIS`, `LOADED_LINGER_MILLIS`, `LOADED_QUIET_NANOS`, `QUIET_NANOS` |
| server | `Committer` | 3 | 4 | Paces attempts and installs compactions | **`EVICTED_REVIEW_NANOS`**, `INSTALL_DELAY_NANOS`, `MAX_WAIT_NANOS`, `RETRY_INTERVAL_NANOS` |
| server | `CommitterChannel` | 7 | 6 | Keeps a gateway's session with the committer | ~~`IDLE_TIMEOUT_NANOS`~~, `OPEN_TIMEOUT`, `OWNERS_TIMEOUT`, `POLL_TIMEOUT`, `QUEUE_TIMEOUT_NANOS`, `RECONNECT_INTERVAL`, `SUBMIT_TIMEOUT` |
| server | `CommitterProtocol` | 1 | 1 | Holds a poll | `POLL_HOLD_TIME` |
| server | `CommitterService` | 4 | 3 | Starts committers; expires sessions; cleans dropped tables | `DROPPED_TABLE_INTERVAL`, ~~`RESTART_DELAY`~~, `REVIEW_INTERVAL`, `SESSION_TIMEOUT_NANOS` |
| server | `CommitterSupervisor` | 0 | 2 | Restarts committers; stops unused ones | **`RESTART_DELAY`**, **`UNUSED_TERM_NANOS`** |
| server | `CompactionTracker` | 3 | 3 | Sends assignments | `ASSIGN_TIMEOUT`, `BUSY_INTERVAL_NANOS`, `IDLE_INTERVAL_NANOS` |
| server | `DistributedScan` | 0 | 3 | Leaves a silent owner of a scan | **`LOCAL_TIMEOUT`**, **`OWNER_TIMEOUT`**, **`POLL_INTERVAL`** |
| server | `DroppedTableCleaner` | 1 | 1 | Waits for late objects of a dropped table | `QUIET_NANOS` |
| server | `EarlyChunkCache` | 1 | 1 | Expires abandoned early rounds | `ENTRY_TIMEOUT` |
| server | `GracePeriod` | 1 | 2 | Delays giving up large work | **`LARGE_COMMIT_GRACE`**, `MAX_NANOS` |
| server | `LargeCommit` | 1 | 1 | Ends the early rounds | `SHORT_ROUND_NANOS` |
| server | `LateLookups` | 1 | 1 | Batches late answers | `COLLECTION_TIMEOUT` |
| server | `LookupBatcher` | 4 | 4 | Batches lookups | `MAX_TYPICAL_BATCH_NANOS`, `MIN_PAUSE_NANOS`, `PAUSE_LIMIT_NANOS`, `SLOW_BATCH_NANOS` |
| server | `LookupRouter` | 5 | 5 | Leaves a slow or failed owner | `LARGE_BUCKET_OWNER_TIMEOUT`, `OWNER_TIMEOUT`, `REROUTE_INTERVAL`, `REROUTE_TIMEOUT`, `SUSPICION_CHECK_INTERVAL` |
| server | `ObjectAudit` | 0 | 1 | Waits for a running audit | **`RESULT_TIMEOUT`** |
| server | `OpenChannels` | 0 | 1 | Closes unused channels | **`SHORT_IDLE_TIMEOUT_NANOS`** |
| server | `OwnedTable` | 1 | 1 | Bounds a compaction notice | `NOTICE_TIMEOUT` |
| server | `OwnerAssignment` | 5 | 5 | Excludes workers; adds owners; bounds a preload | `EXCLUSION_NANOS`, `FETCH_FAILURE_WINDOW_NANOS`, `PRELOAD_TIMEOUT`, `SIZE_CHECK_INTERVAL_NANOS`, `SLOW_PREPARE_NANOS` |
| server | `OwnerBalancer` | 2 | 2 | Finds slow owners | `SLOW_MARGIN_NANOS`, `WINDOW_NANOS` |
| server | `OwnerService` | 1 | 1 | Drops old lookups | `LOOKUP_TIMEOUT` |
| server | `PrepareRound` | 5 | 5 | Probes owners, and gives them up | `CHECK_INTERVAL`, `LARGE_OWNER_GRACE`, `PREPARE_TIMEOUT`, `PROBE_INTERVAL_NANOS`, `PROBE_TIMEOUT` |
| server | `Preparer` | 3 | 3 | Probes gateways, and gives them up | `FETCH_TIMEOUT`, `PING_TIMEOUT`, `SUSPICION_CHECK_INTERVAL` |
| server | `RestoreGate` | 0 | 2 | Holds commits for a restore | **`MAX_HOLD_TIME`**, **`MIN_HOLD_TIME`** |
| server | `ReturningWorkers` | 1 | 1 | Returns buckets in steps | `STEP_NANOS` |
| server | `ScanService` | 0 | 4 | Slices, admits and expires scan cursors | **`ADMISSION_INTERVAL`**, **`EVICTION_IDLE_TIME`**, **`MAX_IDLE_TIME`**, **`TIME_SLICE_NANOS`** |
| server | `SilentWorkers` | 2 | 2 | Returns buckets to a worker that answers late | `MAX_SILENCE_NANOS`, `MIN_RECOVERY_INTERVAL_NANOS` |
| server | `SnapshotPins` | 3 | 3 | Renews the pins of scans | `LEASE_DURATION`, `RENEWAL_INTERVAL_NANOS`, `REVIEW_INTERVAL` |
| server | `SpillQuota` | 0 | 1 | Refuses a commit that waits for disk space | **`PROGRESS_TIMEOUT`** |
| server | `StagingArea` | 2 | 2 | Spills for, and refuses, a commit that waits for memory | `MEMORY_TIMEOUT`, `SPILL_DELAY` |
| server | `TableMaintenance` | 2 | 2 | Runs expiry | `MAX_EXPIRY_INTERVAL_MILLIS`, `MIN_EXPIRY_INTERVAL_MILLIS` |
| server | `TableServer` | 1 | 2 | Releases dropped tables | `CLEANUP_INTERVAL`, **`RELEASE_INTERVAL`** |
| sql | `Query` | 1 | 1 | Waits for an interrupted query | `INTERRUPT_TIMEOUT` |
| sql | `SqlProcess` | 1 | 1 | Watches the SQL process | `POLL_INTERVAL` |
| storage | `CopyFetcher` | 1 | 1 | Ends a long offer early | **`MAX_OFFER_NANOS`**, ~~`MAX_VERIFY_NANOS`~~ |
| storage | `NodeHealth` | 4 | 4 | Avoids and probes slow holders | `MAX_HEALTHY_PROBE_NANOS`, `PROBE_INTERVAL`, `PROBE_TIMEOUT`, `READ_PENALTY_NANOS` |
| storage | `PackedStore` | 0 | 1 | Ends a long reclamation early | **`MAX_RECLAIM_NANOS`** |
| storage | `RateLimiter` | 1 | 1 | Paces repair and scrubbing | `BURST_NANOS` |
| storage | `ReclaimPolicy` | 0 | 1 | Weighs a copy against waiting for deletions | **`COPY_COST`** |
| storage | `RepairLoop` | 5 | 5 | Paces repair passes | `MAX_FULL_INTERVAL_NANOS`, `MAX_RETRY_NANOS`, `MAX_TRIM_NANOS`, `MIN_FULL_INTERVAL_NANOS`, `MIN_PAUSE_NANOS` |
| storage | `RepairPass` | 2 | 2 | Bounds offers | `OFFER_TIMEOUT`, `VERIFY_TIMEOUT` |
| storage | `ReplicaReader` | 3 | 3 | Hedges and bounds reads | `HEDGE_DELAY_NANOS`, `READ_TIMEOUT`, `SUSPECTED_READ_TIMEOUT` |
| storage | `ReplicatedObjectStore` | 3 | 2 | Bounds calls and the wait for a map | `CALL_TIMEOUT`, ~~`MAP_POLL_INTERVAL`~~, **`MAP_TIMEOUT`**, ~~`MAP_TIMEOUT_NANOS`~~ |
| storage | `ReplicatedPut` | 2 | 2 | Hedges and bounds uploads | `CHUNK_TIMEOUT`, `HEDGE_DELAY_NANOS` |
| storage | `ServedClusters` | 0 | 1 | Repeats a failed write of the cluster id | **`RETRY_INTERVAL`** |
| storage | `StorageNode` | 4 | 4 | Reports status; scrubs; sweeps | `FIRST_SCRUB_DELAY`, `MIN_SCRUB_PAUSE_NANOS`, `STATUS_INTERVAL`, `SWEEP_INTERVAL` |
| storage | `UploadReceiver` | 1 | 1 | Ends abandoned uploads | `IDLE_TIMEOUT_NANOS` |
