# OTHER-20: the alerting example needed `admin` on its source

Independent testing of 0.2.0 found it: with the `read` right that the manual gives a job, the example failed with `PERMISSION_DENIED`.
It kept the snapshot of its initial scan with a tag, which takes `write` to create and `admin` to delete.

Its consumer now keeps that snapshot, with `keep_snapshot`. `follow_rows` does the same, but has another position, so stored positions would have needed a second code path.
The cost: an initial scan must end within `consumer_max_lag`. The test is `test_runs_the_alerting_example_with_read_on_its_source`.
