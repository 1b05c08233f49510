# A consumer of a filtered mirror did not resume after an upgrade

An independent model tester found it. At a site that had been restored before the upgrade, a named consumer of `hq` got
`failed_precondition`, also with `--history current`.

## Cause

The old save has a position and no token. The consumer verified it by its commit time, but then passed the bare position, which such a site
refuses.

## Fix

The consumer continues with the token of the page that verified the save.

## Test

`TestConsumerContinuesAnOldSaveWithTheTokenOfItsEvent` in `client`.

## Cost

None.
