# The archive's least cap had been raised to pass a scenario

**Found by** a review of the limits that were eased after a miss.

**How it showed.** The `archive` scenario passed a cap of 17 MB. The least `recent_history_mb`, and the scenario's, were then raised from 16 to 64.

**Cause.** Archiving waited for the counter marks to be saved. That was [mended later](../archive.md), but 16 was never tried again.

**Fix.** Both are 16 again, and the small run has its old size: `archive --shards 1 --rate 60000 --actions 5000000`.
In one run on a busy machine, a replica held at most 15.1 MB under a cap of 17. It rejected 0.032% against a target of 0.01%, all in the first 10 s.

**Cost.** None.

**Test.** That scenario, and `VenueFileTest` for the limit.
