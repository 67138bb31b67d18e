# A limit: after 333,000 elections, a shard enters the next era by itself

**Found by** a model that read the code for suspects. In the simulator it takes a promise that is set by hand.

**How it shows.** The shard goes on in the next era, and clients hear of a cut. It loses nothing, and every ID keeps its first outcome.

**Cause.** An era has a million epochs, and an election takes up to three.

**No fix is possible in this protocol.** It tells clients that an epoch's era is its quotient by a million, and epochs must rise. So a shard that has used them up can only halt or go on in the next era. Halting would break promise 5, and `resume` would then make the same cut.

A protocol that gave the era a field of its own would end it, but every stored cursor and every released client divides. At one election every 2 s, an era lasts over a week.

No command notes such an era in `eras/`. So after a restore from before it, give `recover` an `--era` above the last that clients saw.

**Test.** `TakeoverTest.anEraThatHasUsedUpItsEpochsEndsWithoutALoss`. `anElectionBeginsNoEra` is expected to fail.
