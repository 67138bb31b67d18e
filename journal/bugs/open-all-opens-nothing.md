# After an upgrade, one new listing made `open --all` open nothing

**Found by** the model tester of upgrades.

**How it showed.** A venue was closed under 0.2.0, and upgraded with one more instrument. `instrument open --all` left all 2,400 others closed, and exited with 0.

**Cause.** An earlier release counts as having closed the venue if it left every instrument closed. The new one was open, and was counted.

**Fix.** Only instruments that the journal lists before its directory count, since the directory came with 0.3.0.

**Cost.** None. Release 0.1.0 journaled no listings of its venue file, so after it a new instrument can't be told from one that it left open, and the others must be opened by name.

**Test.** `VenueStateTest.aListingSinceTheUpgradeDoesNotMakeTheVenueLookOpen`.
