# LOSS-26 (K26): a paused gateway applied requests that their caller had given up

**Found by** independent testing of 0.2.0, with a stock Flight client. A `drop_table` that waited through a pause dropped the next table of that name, and a commit without a writer id overwrote a later one.

**Cause.** Nothing bounded the age of a request in a gateway or its sockets.

**Fix.** `PausedWriteGuard` notices a pause of 1 s. A write that was read before its end, or within the following second, is stale, and gets `TEMPORARILY_REFUSED`.

| Request | Checked |
|---|---|
| A commit without a writer id | At its submission, and whenever an owner fetches its rows. By then it has its position among the other commits, so a later pause is harmless |
| An action that writes | At its start, and after its table's name is resolved. From then on it names the table by id. A restore without a writer id is also checked as a commit |
| `create_table` | Before the coordinator is called |

A check at the submission alone leaves the time until the committer has the message, which the script hits by pausing the gateway 1 to 6 ms after the call.
A request can run before the detector's own task has woken, so the check also looks at the age of the last tick.

An independent test broke the first version in three ways. A restore computes its difference after its checks, and deleted later rows. `create_table` is no action, and had no check.
A commit's age counted from its submission, which an election delayed past the second. It now counts from the call's start, or in a long upload from 16 MiB before its end, since the client cannot have finished earlier.

**Cost.** A stock client must repeat such a write after a pause of 1 s, also one for a garbage collection. A large commit without a writer id is then sent again. The Java and Python clients repeat by themselves.

**What stays.** A pause under 1 s, a request that the network delays, and a pause between an action's last check and its message to the coordinator. No server can tell the second from a new request; conditional requests cover all three.

**Test:** `test_paused_gateway.py`.
