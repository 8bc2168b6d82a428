# Withdrawn drafts

None of these is in the product, and no draft has a measured gain.

| Commit | Change | State |
|---|---|---|
| 0a05e227 | One rule for the interval, batched head updates, fewer idle polls | `LookupScenarioTest` and `RecoverySequenceScenarioTest` have one failure each. The first may be a stale answer |
