# A change to the directory that came back after a cut had no row

**Found by** a model tester, on real processes.

**How it showed.** Two shards were resumed at a loss, and running gateways brought back a listing, a firm and a key. All three were in force, and `journal controls` listed none.

**Cause.** The export listed only the changes that an operator had signed, so as to leave out the venue file's first ones. A gateway signs nothing.

**Fix.** Once the directory is in force, every change that shard 0 takes has a row. One that came back has no operator, since that name was lost with the entry.

**Cost.** None. It holds for old histories too.

**Test.** `ControlsTest.aChangeToTheDirectoryThatAGatewayBringsBackHasARowWithNoOperator`, in `ops/inspect`.
