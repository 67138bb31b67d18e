# After a cut of over 5 s, an HTTP cancel missed its order, or cancelled another

**Found by** the model tester of the fixes. [Doubting stale keys](revoked-key-reads-in-a-cut.md) caused it, and no release had it.

**How it showed.** A replace was rejected early in a cut, and a new order with its ID later. After the heal, a cancel of that ID took the replace's order.

**Cause.** A stale key counted as an unknown one, so its rejected actions were noted apart from the firm's earlier ones.

**Fix.** The key still names its firm, and its actions take the same path as early in the cut. Only its queries are turned away.

**Cost.** None.

**Test.** The simulator's `KeysTest.anIdThatIsReusedOnceTheKeysAreStaleNoLongerNamesItsEarlierOrder`.
