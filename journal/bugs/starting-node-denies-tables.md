# A starting node said that Iceberg tables and files do not exist

An independent test of client histories got `FileNotFoundError` from PyIceberg for a pinned snapshot. For 0.3 to 0.7 s of each start, a gateway answered
404 on its Iceberg and S3 paths, which engines take as final.

**Cause.** The HTTP server starts early, for `/health` and `/ready`. Those paths got their handler later.

**Fix.** A gateway reserves the paths before the server starts, and answers 503 until they have a handler. The Flight port opens only with its handlers. No cost.

**Test:** `test_starting_node.py`.
