# Open: an override that ends during its election still uses up an era

**Found by** reading, while fixing [a failed override that began an era](failed-override-begins-era.md). It has shown only in the simulator.

**How it shows.** The override lapses or is withdrawn after a replica has asked for the new era's epoch, and before it has won. The command says that it had no effect, but the next primary's epoch is of that era. Nothing is lost, no site is left out, and no gate is closed.

**Cause.** A promise can't be taken back, so every later epoch is above it.

**What is left to try.** `OverrideState` could carry the promised epoch, so that the command names that era. No fix has been tried.

**Test.** `OverrideOfSoundReplicasTest.oneThatIsWithdrawnDuringItsElectionBeginsNoEra`, which is expected to fail.
