# One cancel of an often reserved, archived ID shut its session out

**Found by** the model tester of the ID index.

**How it showed.** 1,000 cancels named an order that never arrived, and were archived. The next got no ack in 40 s, and the session's 40 later orders got `OVERLOAD`.

**Cause.** The search read every stretch that had the ID, since it stopped only at an action. It began again after each, and the cancel that waited had no time limit.

**Fix.** The search goes newest first within a run too, and stops at a reservation, before which no action can have the ID. Oldest first, that stop could miss a later action, and so sequence an ID twice.
The search [keeps its place](archived-sweep-never-answered.md), and the cancel [holds up nothing](cancels-of-ended-orders-queue.md).

**Cost.** None known.

**Test.** `SlowLookupsTest.anIdThatManyCancelsReservedTakesOneTripToTheArchive`.
