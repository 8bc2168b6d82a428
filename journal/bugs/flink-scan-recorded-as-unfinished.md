# A prompt savepoint recorded a finished scan as unfinished

`FlinkWriterStateTest.refusesOutdatedSavepointAfterAddedFilter` failed 3 of 25 times. `BucketEnumerator` set the consumer, released the pin, and only then cleared
`isScanning`. A savepoint in between made a restore with another filter fail.

Clearing that flag first would never repeat a failed release, and would stop renewing the pin before the consumer exists. So the coordinator thread clears
`isScanning`, and the worker clears `isPinned` after the release. `FlinkEnumeratorTest` runs both steps in a fixed order.
