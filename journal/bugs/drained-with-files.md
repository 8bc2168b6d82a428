# LOSS-13: a restarted node was reported as drained with its files

## Symptom

An independent test of recovery restarted a draining node with one replica. `node_drained` appeared at once, and removing the node lost its
files.

## Cause

The status trusted an object count of 0, which a node reports until its background recount ends, or for good if that fails.

## Fix

The node itself reports that it is drained: it has left the current generation, has finished repair under it, and a listing of its disk is
empty.

## Alternatives and cost

Counting before the first report would delay each start, and the counter is inexact during concurrent trims. A drained node lists its empty
directories once a second.

## Test

`DiagnosisTest.objectCountOfZeroDoesNotEndADrain`.
