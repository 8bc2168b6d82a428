# OTHER-20: the billing example fails with the documented token

Independent testing of 0.2.0 found it: `PERMISSION_DENIED` with the token of the deployment guide, and only a path as the error for a state directory that could not be written.

**Cause.** The job creates and writes `customer_charges`, and the token could only read `shipments`. No test ran the example on a secured cluster.

**Fix.** The documented token has `admin` on that table. The error names `--state-dir`, and the example's page covers the heap limit and a restored table.

**Test.** `FlinkBillingExampleTest.runsWithDocumentedToken` takes the rights from the guide.
