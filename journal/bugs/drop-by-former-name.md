# A drop of a former name deleted the renamed table (rest of WRONG-18)

An independent test of client histories sent a rename and a drop of one name to two gateways. Both were acknowledged in 41 of 60 trials, and the renamed
table was gone. With a paused gateway, the changes of consumers and tags also reached a table under its new name.

**Cause.** A gateway resolved the name, and then sent a command with only the table id. Only commits and renames were conditional on the name.

**Fix.** Every command that a client causes carries the name for which its rights were checked, and the coordinator compares it when it applies the command.
A rename away and back passes, since the request is then valid at that moment. The pins of running reads stay by id. No cost but the name in the log entry.

**Tests:** `CoordinatorStateTest.refusesEveryRequestForAFormerName` and `test_rename_races.py`.
