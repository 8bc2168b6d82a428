# Withdrawn drafts

None of these is in the product, and no draft has a measured gain.

| Commit | Change | State |
|---|---|---|
