# WRONG-19: an abandoned request brought back a deleted consumer or tag

**Found by** an independent check of client histories. A gateway was paused during `set_consumer` or `create_tag`. The client failed over,
succeeded and deleted the name, and the resumed gateway created it again.

**Cause.** A deleted consumer had version 0 again, and tags and pins had no condition.

**Fix.** A deletion gives the name a new version (`DeletionVersions`), and both clients send `expected_version` for consumers, tags and pins.
Beyond 256 deleted names, and after a recovery, all absent names take the latest deletion's version, which only causes a repetition.

One version for all absent names of a table was rejected: each deletion would refuse every concurrent creation.

**Cost.** One more round trip for a name whose version the client does not know. A request without `expected_version` stays unconditional.

**Tests.** `TableRecordTest.appliesNoRequestThatPrecededADeletion`. `CoordinatorServiceTest.ignoresConsumerUpdatesThatArriveAfterLaterOnes`
asserted version 0 after a deletion, and now asserts the refusal of the late request.
