# An uncross by name that tripped a protection could make replicas diverge

**Found by** a model, by reading. No release had it.

**How it showed.** In a test, the state's hash after such an uncross depended on the position of the entry before, which a replica that has just loaded a checkpoint doesn't know.

**Cause.** Two fixes crossed. [One](rerun-close-shuts-next-day.md) gave such an uncross its own way into the books, and [the other](quote-enters-after-trip.md) gave the books each entry's position only on the usual way.

**Fix.** `Books.applyOnce` sets the position too.

**Cost.** None.

**Test.** `StoredTripsTest.anUncrossByNameFencesAtItsOwnPosition`.
