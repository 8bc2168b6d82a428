# WRONG-21: an intact file was called corrupt when memory was short

**Found by** an independent test of the operator's tools: `verify` of 12 rows of 30 MiB on a `1g` node gave `DATA_UNAVAILABLE: corrupt data file`.

**Cause.** `BlockStore` wrapped every exception of the page parser, including the `BACKPRESSURE` for a page that had no room.
The other places that report corruption catch only argument and index errors.

**Fix.** Typed errors pass unchanged. `verify` also no longer lacks the memory: see [large-rows-unreadable.md](large-rows-unreadable.md).

**Test.** `MemoryRefusalTest`.
