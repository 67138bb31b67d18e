# One instrument that could not be listed kept its shard's others from their halt

**Found by** the model tester of the operator's tools.

**How it showed.** `instrument halt LOW I0004` failed, since only the file had LOW and its ID might have been used. I0004 went on trading.

**Cause.** The failure to list one instrument dropped all of that shard's settings.

**Fix.** The others are journaled, and the command then fails and names those that it left out. An ID below the highest that has had an action is still listed only by a gateway.

**Cost.** None.

**Test.** `ChangedVenueFileTest.anInstrumentThatCanNotBeListedKeepsNoOtherFromItsHalt`.
