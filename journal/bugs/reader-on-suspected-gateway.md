# A reader stayed on a gateway that reached only the coordinators

## How it showed

An independent test of the fixes cut a gateway off from the other data nodes. Writers resumed after about 2 s, but its Python reader got nothing for 43 s.

## Cause

`check_health` called a node connected whenever the leader answered it. Since nodes probe their peers, such a node can be suspected.

## Fix

A suspected node answers that it is not connected, so both clients move their waiting calls to a healthy gateway.

## Test

`NodeDescriberTest` covers the rule. The partition itself needs network namespaces.
