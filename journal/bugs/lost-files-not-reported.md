# The status did not report lost files (rest of WRONG-15)

The browser test "reports lost files unasked" failed once: 90 s after the only holder of a table was killed, the status had no
`files_missing`. The first guess was the second cause below. A repetition on three cores showed the first, and the simulation shows both.

| Cause | Fix | Test in `AuditScenarioTest` |
|---|---|---|
| A successor that cannot load the head raises the term and ends. The table then has a committer in the catalog and none running, so nobody audited it | That node tries the head when it is asked for an audit | `reportsALostHeadThatKeepsTheCommitterFromStarting` |
| An audit was followed by a pause of 20 times its duration, which includes waiting for an election or a dead node: 5 s gave 100 s | The table's object count bounds the pause | `reportsALostObjectSoonAfterAnAuditThatWaitedForANode` |

A third mistake was beside them: an audit's age was compared with the time of the reply, so a late reply made an audit from before the loss
count as later. The age now refers to the request. Test: `TableAuditSurveyTest.takesNoLateReplyForALaterAudit`.

Cost: a small table on slow nodes can be listed at every status request.
