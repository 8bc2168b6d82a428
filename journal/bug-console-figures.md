# OTHER-12: the console showed false figures, clipped counts and lost selections

## Symptom

An independent test of the console saw "0.0 CPU cores", a third of the stored bytes after an election, "No answer" for a revoked token, and
14 runs as "1" at 400 px. Selections vanished when a text changed or its row moved.

## Cause

Sums treated unreported values as 0. The heat map had a fixed number of columns. An update replaced whole text nodes.

## Fix

Unknown figures say so, and a refusal is named as one. Cells are as wide as the longest count. An update replaces only the part of a text
between its first and last change, and restores the selection after a move.

## Alternatives and cost

A selection inside the replaced part still ends.

## Test

The browser tests "shows neither clipped run counts nor figures that are not known yet" and "keeps a selection while the text around it
changes and its row moves".
