# A trip that reached a shard late cancelled a quote from after the unfreeze

**Found by** a model tester, as a lead. It has shown only in the simulator.

**How it showed.** One shard was slow for 40 ms. An account tripped twice on another, was unfrozen, and quoted on the slow one. The second trip then cancelled that quote.

**Cause.** A gateway offers further trips only once a shard has obeyed the earlier ones, and quotes did not wait for that.

**Fix.** From feature level 7, every core of a gateway knows which trips a shard has yet to obey. The account's quotes wait for those, in their session's order (`QuoteDates`).

**Cost.** A quote that follows its account's trip at once waits for about one ack, and is rejected retryably after 0.4 s. Each core fetches the stored trips at its start.

**Test.** `TripsTest.itSparesAQuoteThatFollowsAnUnfreezeWhileTheShardHasYetToObey`. Two more cases there recover either shard from West across a trip, and found no fault.
