# After a restart, one fast clock won when a link closed

**Found by** the model tester of the core.

**How it showed.** West was down, North's clock was an hour ahead, and North's engine restarted and led with South's time. One reset of its link to South then expired an order half an hour early, and the stamps stayed an hour ahead.

**Cause.** Until two sites agree, [`AgreedClock`](fast-clock-expires-orders.md) chooses among the clocks that it hears. For the 90 ms without a link it heard only its own, and the epoch went on. Afterwards [the stamps bore that clock out](slow-clock-wins-after-restart.md).

**Fix.** Once it has compared two clocks, its time runs on while it hears no peer, as an agreed time does.

**Cost.** None.

**Test.** `AgreedClockTest.afterAStartAFastClockDoesNotWinWhenTheOnlyPeersLinkCloses`.
