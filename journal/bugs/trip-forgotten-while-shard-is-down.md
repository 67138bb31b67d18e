# A shard that was down for over 5 s kept a tripped account's quotes

**Found by** the model tester of remainders.

**How it showed.** A protection tripped while two replicas of another shard were paused for 8 s. The account's quotes there stayed, and one traded.

**Cause.** `QuotePull` gave up after 5 s, and told nobody.

**Fix.** From feature level 7, [trips are stored](unseen-trip-leaves-quotes.md), and offered to each new primary until it has obeyed them.

**Cost.** None beyond that of storing them.

**Test.** `TripsTest.aShardObeysItHoweverLongItWasAway`.
