# A worker stayed on a deposed leader for 8 s

The lasting faults found it: in about one run of four, builds resumed 9 to 11 s after the leader was cut off, and appends after 1 s.

## Cause

The worker had `--no-discovery` and endpoints behind proxies. Its first survey ended with a majority, so it never learned the names of the other endpoints.
If one of those became the leader, the client ignored each redirect, because it knew neither that name nor its address.

The first guess was the fallback of refused reads, whose timeout of 8 s matched the delay. Debug output showed no fallback, and three ignored redirects.

## Fix

A redirect to an unknown member probes the endpoints that have never answered. Each silent one delays that by 0.5 s.

## Test

`TestRedirectFindsTheLeaderAtAnEndpointThatHasNotAnsweredYet` in `client` failed before. The lasting fault `outbound_partition/leader/site-01` runs by default again.
