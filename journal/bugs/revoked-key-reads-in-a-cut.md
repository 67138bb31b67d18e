# Open: a revoked key still reads at a gateway that is cut off

**Found by** a model that read the manual.

**How it shows.** A key is revoked while a site is cut off. It logs on there, and reads that site's data, until the cut heals or the gateway gets the changed file. It can't trade.

**Cause.** No news reaches the gateway, so it can't tell that key from a good one.

**Why it is not fixed.** The only remedy is to refuse every key soon after losing touch. A site that outlives the other two looks the same from inside, so its firms could not read their last fills when they most need them. That was weighed, and not built. The site has no event from after the cut began, so the key reads only what it was once allowed to.

**Test.** `DirectoryTest.aKeyThatIsRevokedOutOfItsReachStopsToo`, which is expected to fail.
