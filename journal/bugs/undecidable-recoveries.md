# Recoveries that guessed (WRONG-9, K1, K2), and a reissued term

In each case the disks fit two histories. Each test below was seen to fail with its fix disabled.

| Case | Now | Test |
|---|---|---|
| After a clock was ahead, an abandoned catalog has the higher version, and a restart restored it. This had only been reasoned | Each catalog check adds a random id to a list that every copy carries. A later copy without the state's last id stops the cluster | `stopsAtALaterCopyAfterARestartWithAWrongClock(true)` |
| A disk missed a recovery that stored no marker (WRONG-9) | `cluster recover` names the tables and refuses | `staleCatalogOfAClusterThatWasRecoveredWithoutAMarkerChangesNothing` |
| All copies of a manifest look torn (K1), or two nodes are empty (K2) | The critical problem `possible_loss`, until an operator accepts it | `revertedCoordinatorsReportAManifestWhoseCopiesLookTorn`, `revertedCoordinatorsReportTwoEmptiedNodes` |
| A term without a commit is in no copy, and was issued again | The first term after a check skips 1,000 | `revertedCoordinatorsDoNotReissueATermThatNoCopyHas` |

## Options that were not built

| Option | Why not |
|---|---|
| Refuse every later copy that lacks the state's last check id | A backup of the coordinators can have an id that no copy ever got. The remedy would then discard the real history. So the state must have stored a copy itself |
| Let the ids replace `LostCounters` | Ids do not order two histories after the loss of all coordinators, and terms and epochs still need a floor |
| Recover ambiguous tables by name | It needs an option in every client, and another to give up the rest. `recovered_<table id>` exists already, loses nothing and serves nothing under the former name |
| Stop a table with a torn manifest | A plain power loss would need an operator |
| Derive `possible_loss` in each status request | An emptied node records the cluster within a second, and a torn manifest's epoch is soon passed. The finding must be stored |
| Count one emptied and one missing node as a possible loss | The missing node can still return with the evidence |
| Skip 1,000,000 terms | Running nodes take that for a recovery and discard their caches. With 1,000 that happens once in 1,000 restarts |

**Wrong guess.** The first test of the term tried the lost term after the cluster had settled, and passed without the fix: the restart had begun two terms.
Sampling every term showed 1, 2 and 3, of which 2 was the lost one.

**Cost.** Format version 5. Each restart of most coordinators adds a log entry, and 9 bytes to every catalog copy.

**Open.** Coordinators that are lost or reverted again while both histories have copies continue the one with the higher version.
Two reverts to one backup with no catalog copy between them issue the same term.
