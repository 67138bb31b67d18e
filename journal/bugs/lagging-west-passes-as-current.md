# A lagging replica that was alone in reach passed as current

## Found by

A model that read the code, and then the model tester of the operator's tools.

## How it showed

Behind a NAT and a slow link, `backup` and `trades` on West exited with 0, with 15,888 of 39,594 acked trades.

## Cause

A replica that heard its primary was taken to have all that was acked.

## Fix

The tool asks a running replica for a read barrier, as a gateway does for a query, and the folder must reach that position. The replica asks its peers
over its own links, so the tool needs no routes. Without a barrier, the folder is current only if all three sites are heard.

## Cost

One more round trip between sites for each shard.

## Test

`OperatorCommandsTest.aReplicaThatLagsWithoutKnowingItGivesNoRulesAndDoesNotPassForCurrent`.
