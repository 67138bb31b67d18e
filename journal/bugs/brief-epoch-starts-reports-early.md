# After a brief epoch, reports "from now" started before the logon

**Found by** the simulator, in text seed 232, once [a change to the scrub](scrub-skips-headers.md) had moved its timing.

**How it showed.** South took over, acked 30 actions and lost power within milliseconds. A session logged on with no cursor during the outage, and later got those reports too. None was lost.

**Cause.** A replica [dated a batch](../session-records.md#from-now) by when it learnt that it was final. West had South's batches before the logon, but learnt that only in a later epoch.
West never restarted, so this is not [the case that has no exact answer](reports-start-early-after-reboots.md).

**Fix.** `EarlySightings` keeps when the batches of an epoch that isn't yet final reached the journal. If such a batch turns out final, that time counts. One that is withdrawn or replaced proves nothing, so no start becomes late.

**Cost.** A call and a comparison for each batch. No format changes.

**Test.** `PastStampsTest.anEpochIsDatedByItsArrivalIfItTurnsOutFinal`.

The timelines have since been [replaced](../clocks.md), and their tests with them.
