# No test showed that a witness vouches only once its replica has recovered

**Found by** `tools/mutate`, whose mutant `witnessOnlyOnceRecovered` survived.

**How it showed.** Every scenario and seed passed with that rule taken out. The product was right.

**Cause.** Its scenario put an old disk back and restarted twice. Such a disk is now also marked as incomplete, which probably hid the missing rule.

**Fix.** A scenario that restarts twice after a power cut, on the replica's own disk.

**Cost.** None.

**Test.** `WitnessTest.norDoesOneThatHasLostItsWitness`, which catches the mutant.
