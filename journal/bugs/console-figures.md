# OTHER-12: the console showed false figures, clipped counts and lost selections

## Symptom

An independent test of the console saw "0.0 CPU cores", a third of the stored bytes after an election, "No answer" for a revoked token, and
14 runs as "1" at 400 px. Selections vanished when a text changed or its row moved.

## Cause

Sums treated unreported values as 0. The heat map had a fixed number of columns. An update replaced whole text nodes.

## Fix

Unknown figures say so, and a refusal is named as one. Cells are as wide as the longest count. An update replaces only the part of a text
between its first and last change. It then restores the selection, whose ends it maps through the words and numbers that the old and new texts share.

## Alternatives and cost

The first fix restored a selection only in unchanged text, so one between two changing numbers still ended. A replacement of each changed word alone would not
survive a move in the same update. A selection ends if its element is removed.

## Test

The browser tests "shows neither clipped run counts nor figures that are not known yet", "keeps a selection while the text around it
changes and its row moves" and "keeps a selection between changing numbers, also while its row moves".
