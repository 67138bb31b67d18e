# While a backup rebuilt its ID index, its site rejected cancels that needed a lookup

**Found by** the model tester of the core.

**How it showed.** West restarted without its index. For 6 to 10 s its gateways rejected HTTP cancels that named an older replace as `no_primary`, though the primary was well.

**Cause.** Gateways look IDs up at the replica that they follow, and were not told that its index was not whole.

**Fix.** The status says so, and lookups and order queries then go to the primary.

**Cost.** Those take the trip to the primary meanwhile.

**Test.** `LookupsTest.aReplicaThatIsRebuildingItsIndexIsNotAsked`.
