# Interrupted Java calls and commands could take effect later

Found by a search for the mistakes of [the Python client](interrupted-python-restore.md), and shown with scripted gateways.

- An interrupted action, or a command after Ctrl-C, abandoned its attempt, which a paused gateway could run after later requests.
- An interrupted `commitRows` threw while its commit went on. If that was refused, the writer took the refusal as seen, and `close` reported success.

**Fix.** A sent request waits for its outcome (`DeferredInterrupt`), and `restore`, `table alter`, `table rename` and `table drop` wait in a shutdown hook
(`ShutdownGuard`). Changes of consumers and pins have a version condition, and Flink cancels its readers by an interrupt, so they still end at once.
The Java writer numbers its commits as replies arrive, so it never had a stale sequence. Cancelling a future does not affect its commit or `awaitCommits`.

**Cost.** Such a call or command ends only with its request, or at the retry timeout. The JVM ignores a second Ctrl-C.

**Tests.** `InterruptTest`, `python/tests/test_interrupted_commands.py`.
