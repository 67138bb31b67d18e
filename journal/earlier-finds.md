# The earlier testers' scripts on 0.5.0

Each script shows one bug of an earlier release on real processes. Nobody had run them since 0.4.0, and 0.5.0 changes contracts that some of them test.
They ran unchanged, 93 on a33dcd14 and 105 on 09f9484f, three or four at a time. Later changes to the matcher, the grace period and the Java library's listing were in neither build.
The machine's load average was mostly 80 to 300, so they judge answers, and not speed. Those of `clients` and `platform` had node heaps of 1 GB.

Of 239 scripts, 198 ran, 37 can't run on this release and 4 were left out. At the first try 146 passed, 10 failed and 42 had no verdict.
**None has shown a loss or a wrong answer. One failure, of speed, is unexplained.**

## Failures

Six come from a changed contract. The quotations on this page are rows of the [changelog](../CHANGELOG.md#upgrading-a-firms-programs).

| script | result | the contract | the test that tells its story now |
| --- | --- | --- | --- |
| `fix/known-06-live-order-rejected` | OrdStatus 8 with OrderID `NONE`. | "Under the wrong account or symbol, a FIX request about a live order is told that there is no such order." | FIX's `InvalidRequestTest.anAmendmentUnderAnotherOfTheFirmsAccountsOrSymbolsNamesNoOrderAndLeavesTheLiveOne` |
| `web/removed-accounts-still-reachable` | The firm reads the fill. Its order still rests. | "A firm gets all reports of its orders on a withdrawn account". | `KeysTest.aFirmNeitherListsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack`, `LostAccountTest` |
| `web-orders/others-rejects-erase-chains` | 200 of 200 cancels over HTTP get `reserved`. | "Only the FIX connection or WebSocket that sent a failed amendment knows its order." | The web's `ChainsTest.overHttpAFailedIdMeansNothingAndTheAnswerSaysSo` and `aFirstIdTakesThePlaceOfAFailedOne` |
| `remainders/earlier-program-wins-close-start` | A program in West stops one that starts 10 ms later in North, 5 times in 5. | "Of a session's connections, only the latest that acts goes on", and ages order nothing. West's logon reaches shard 0 last. | `RankedProgramsTest.ofStartsThatOverlapExactlyOneGoesOn` and `oneThatStartsJustAfterAnothersOfferOutranksIt` |
| `remainders/own-live-order-called-rejected` | OrdStatus 8 with OrderID `NONE`. | That of `known-06`. | That of `known-06`. |
| `remainders/fix-cancel-misses-after-failover` | The cancel gets `RESERVED`, and the order stays open. A copy that adds FirstClOrdID passes. | That of `others-rejects-erase-chains`. | FIX's `ChainsTest.afterAReconnectAFailedIdCancelsNothingAndTheFirstIdIsNeeded` |

The other four:

| script | result | why | test |
| --- | --- | --- | --- |
| `ids/cancels-of-ended-orders-queue` | A p99 of 1,229 ms and 45,672 rejects, where 300 ms and 6,000 are allowed. | **Unexplained.** It sends 200,000 actions a second, and had 12 cores that it shared with others, at a load average of about 100. Its own generator lagged by 1,085 ms, so starvation is likely, but that is not shown. Run it on a quiet machine. | `DiskWaitsTest.aKillSwitchThatCancelsTheSameQuotesOverAndOverReadsNoDisk` |
| `storage/foreign-checkpoint-spreads` | The shard had not served when the script gave up. | A slow start, at a load average of 195. The gateway logged its first line 6 s after that, and the untouched shard had no primary either. By the logs, South set the checkpoint aside, nobody copied it, and the shard had a primary before South was emptied. All 20 orders rested. It was not run again. | `MisplacedFilesTest` |
| `web/strangers-pings-freeze-port` | A wait of 2.55 s, where 2 are allowed. | It ran at a load average of about 300, just after the machine had run out of memory. Three alternating pairs then gave 0.03 to 0.05 s on 0.4.0, and 0.04 to 0.12 s on a33dcd14. On 09f9484f, at a load average of about 100, it passed with 0.03 s. | `FloodsTest.aStrangerThatOnlyPingsIsClosed`, `ShareTest` |
| `public/stock-dictionary-rejects-quote-ack` | QuickFIX for C++ rejects the acknowledgement. | [Its fix](bugs/stock-dictionary-rejects-quote-ack.md) in 0.4.0 was for the manual to require the venue's dictionary, and it still does. | None, since no code changed. |

## No verdict

### Programs that save cursors in the old way

"Java's `HalyardClient.reportCursors()` and Python's `Client.cursors()` are gone", so 18 scripts don't compile their Java program, and one stops in Python.
Copies that commit in `onSave` or `on_save`, with the same scenes and limits, **all passed**. Two of them needed a second try, since `up` timed out at a load average of 259.

| script | test |
| --- | --- |
| `clients/cut-cancels-before-java-moves` | `GatewayChoiceTest.withCancelOnDisconnectACutOffGatewayIsLeftInTimeForAFarOne` |
| `clients/fills-before-connect-returns` | `HalyardClientTest.aMissedFillIsHeardOnlyOnceTheProgramHasItsClient` |
| `clients/fresh-id-called-repeat` | `OriginalAckTest.aCopyOfANewIdsAckIsNoRepeat` |
| `clients/java-resend-passes-third-action` | `ResendOrderTest.aRejectedOrderIsNotSentBehindALaterOneWhateverTheRetries` and `anOrderWhoseRejectWasLostIsNotSequencedBehindALaterOneInDoubt` |
| `clients/java-resend-undoes-acked-replace` | `ResendOrderTest.aLostReduceIsNotSentBehindAReplaceThatWasAcked` |
| `clients/more-accounts-stop-clients` | `FailuresTest.onlyARevokedKeyEndsASessionForGood` |
| `clients/python-slow-to-leave-silent-site` | `test_the_gateways_of_a_silent_site_are_not_waited_for_in_turn` |
| `clients/queries-block-mass-cancel` | `ResendOrderTest.openQueriesLeaveRoomForAMassCancel` |
| `clients/replace-fill-wrong-session` | `ReplacedByAnotherSessionTest` |
| `libraries/bust-skips-replacing-session` | `TextMarketTest.aSessionThatHeardAFillThroughItsReplaceHearsTheBust`, over FIX |
| `libraries/kept-quote-swallows-fills` | `HistoryChangeTest.fillsFollowAKeptOfferThatIsResumedWithoutItsBid` |
| `libraries/new-era-order-called-void` | `HistoryChangeTest.acksOfTheNewEraAndOfOtherShardsWereNotUndone`, `RestartRecipeTest` |
| `libraries/replaced-program-trades-on` | `RankedProgramsTest.theOlderStopsOnAShardThatTheNewerNeverUses` |
| `libraries/restart-before-first-fill`, `restart-hides-lost-acks` | `HalyardClientTest.cursorsAreSavedBeforeTheFirstOrderAndBeforeEachReceipt`, `RestartRecipeTest` |
| `libraries/saving-fills-loses-orders` | `HalyardClientTest.pingsGoOutAmongSlowListeners` |
| `libraries/shared-session-stops-at-failover` | `RivalClientsTest.twoThatShareTheSessionBothGoOnWhenTheyMeetAtAGateway` |
| `libraries/takeover-kills-whole-group` | `ClientGroupTest.aSessionThatWasTakenOverRefusesRequestsWithoutThrowing` |
| `remainders/restart-recipe-mishandles-busts` | `test_every_fill_bust_and_cut_counts_once` |

### Other changes

| script | why | test |
| --- | --- | --- |
| `remainders/fix-reset-hides-lost-requests` | "While shard 0 is halted, a new program, a FIX logon and any logon without a generation place no orders. The last two are closed when it is back." A copy that logs on again passes: all 20 lost requests are answered. | `ReceiptsTest.aShardThatWasAwayAtAResetHidesNoRequestAndRevivesNoAnsweredOne`, `MoveTest.aLogonWhileShard0IsAwayPlacesNoOrderAndIsToldWhenThatIsBack` |
| `remainders/own-reduce-looks-like-bust` | It waits for a bust in the form of an ack, but "FIX and JSON always have exact codes, and busts, cuts and restatements in their own forms." The firm's own reduce is now taken, and comes as an ack. | The web's `MarketTest.aBustReachesBothSessionsAndThePagesOfFills` |
| `libraries/python-quote-passes-resend` | It needs an order in doubt to be resent while later quotes go on, and none was acked. By reading, that is because "The libraries resend no action behind a later call on its shard". | `test_nor_behind_a_call_on_its_shard_that_left_during_the_doubt` |
| `public/loader-cannot-resume-in-c-locale`, `lost-loader-keeps-its-lock`, `waiting-loader-stops-vacuum` | "`halyard-loader` replaces the example `clearing_to_postgres.py`". | In turn, `test_it_goes_through_a_cut_and_ends_with_its_key_even_in_the_c_locale`, `test_each_end_gives_a_silent_connection_up_within_ten_seconds`, which reads the settings and cuts no link, and `test_a_loader_that_waits_for_another_holds_no_snapshot` |
| `directory/capital-name-stops-backup`, `ended-sessions-fill-engines`, `firm-show-hides-accounts`, `past-sessions-stall-takeover` | They edit the line `warm_up_seconds = 12`, and "`warm_up_seconds` is now 20 by default". | In turn, `VenueEditTest.aMemberWithCapitalsInItsNameFindsItsCredentials`, `MemoryBudgetTest.sessionsThatHaveEndedTakeNextToNoHeap`, `OperatorCommandsTest.anOldRevocationDoesNotMakeAnApplyNeedEveryShard` and `PastSessionsTest.aTakeoverDoesNoWorkForThem` |
| `storage/divergence-forgotten` | It looks in memory for a 64-bit quantity, and an order keeps its own in 40 bits. A copy that flips a bit of those passes: South raises the alarm, and stays diverged after a restart. | `DivergenceTest.anAlarmOutlastsARestart` |
| `replicas/quiet-shard-keeps-wrong-time` | It needs one wrong clock to stamp an order, which 0.4.0 ended. | `ShardTimeTest.aQuietShardLetsGoOfAnErrorThatTwoSitesShared` |
| `outside/long-text-stops-philadelphia` | It compiles its client against a node's libraries, and Philadelphia is now only a test dependency. | `StockEngineLimitsTest.philadelphiaReadsARetryableReject` |

### The machine

| script | why | test, or second try |
| --- | --- | --- |
| `operator/rolling-timeout`, `web/http-mass-cancel-overtakes`, `web/key-rotation-hangs-mass-cancel`, `storage/limits-undo-each-other` | `up` or `status` timed out, while the machine was out of memory or at a load average of 259. | Each had one more try, and passed. |
| `feeds/indicative-price-shows-hidden-quantity` | Its HTTP connection was closed. It leaves that silent during two commands, and 10 s are allowed. | It had one more try, and passed. |
| `feeds/quiet-market-fills-feed-heap` | Stopped after 170 s. Its node had run for about 130 s of the 190. | `FeedLogTest.aQuietWeekKeepsToTheBudgetAndLosesNoPlace` |
| `sessions/first-start-splits-a-firm` | Stopped after 170 s. Two of its four venues had passed. | `DirectoryTest.aFirstStartOnTwoFilesGivesEveryShardTheSameOne` |
| `ids/aged-index-rejects-orders` | Stopped after 170 s, before its trial. | `AgedShardTest.pastTheDisksRateOnlyTheFirmsThatUseItMostAreRejectedAndQuickly` |
| `feeds/fast-clock-freezes-candles` | libfaketime was not installed. It also needs one wrong clock to stamp a trade. | `ShardTradesTest.aTradeUnderAFastClockSwallowsNoLaterCandle` |
| `public/unchunked-stream-comes-late` | Python's `requests` was not installed. | `ViewersTest.theSameComesAsServerSentEvents` |

## Those that can't run

Three of these stories had no test that told them, and have one now, marked *new*. Each new test failed with its fix taken out.

Thirty speak version 2 or 3 of the binary protocol, which this release refuses. `replicas/hung-data-disk-hidden-by-log-device` sends only its background orders in version 3, so it ran, and passed on a quiet shard.

| script | test |
| --- | --- |
| `clients/logon-crashes-gateway` | `FailuresTest.anActionOfASessionThatIsStillClaimingItsNumberHarmsNothing` |
| `deployment/many-firms-stall-the-seed` | `DefinitionsTest.theMostFirmsThatAVenueMayHaveAreCheckedQuickly` |
| `history/conversion-needs-more-disk` | `ConversionTest.theConversionWaitsForTheMergesThatShrinkItsRuns` |
| `history/damaged-slice-never-repaired` | `AgedIndexTest.theScrubFindsDamageThatNoLookupMeets` |
| `history/repaired-block-raises-alarm` | `ArchiveTest.aReadThatFailsOnceIsNotTakenForAnOffsetWithoutABlock` |
| `history/restored-index-of-lost-history` | `IncrementalBackupTest.aReleasedChainThatCrossesARestoreLeavesTheLostHistorysIndexBehind` |
| `ids/archived-resubmissions-block-others` | `DiskWaitsTest.oneFirmsArchivedResubmissionsHoldUpNoOtherFirmsLookup` |
| `ids/archived-sweep-never-answered` | `SlowLookupsTest.aGroupThatIsLongerThanTheRoomForPeersBlocksIsReadToItsEnd` |
| `ids/chosen-ids-stall-shard` | `IdSeedTest.foldersOfOneVenueHashDifferentlyAndKeepTheirSeeds` |
| `ids/disconnect-late-on-large-books` | `ScanShareTest.aSessionsOneOrderIsFoundWithoutPassingAllOthers` |
| `ids/leads-while-index-is-rebuilt`, `record/shard-moves-to-unindexed-replica`, `replication/home-leads-without-index` | `UnfitReplicaTest.theShardGoesHomeOnlyOnceTheIndexThereIsWhole` |
| `ids/often-reserved-id-hangs-session` | `SlowLookupsTest.anIdThatManyCancelsReservedTakesOneTripToTheArchive` |
| `ids/stale-presence-cancels-orders` | `StalePresenceTest.aSilentConnectionDoesNotSwitchItBackOn` |
| `record/first-mass-cancel-called-repeat` | `MassCancelOrderTest.oneThatADeposedPrimarySequencedIsNoRepeat` |
| `record/known-4-reorder-across-reconnect` | `ReconnectOrderTest.anAttemptOnItsWayToThePrimary` and `aReduceKeepsItsDeadline` |
| `record/known-25-pipelined-answers-over-2s` | `UnboundedPipelineTest.aLongPipelineIsAnsweredOrClosedWithinTwoSeconds` |
| `record/known-39-primary-opens-before-its-index` | *New:* `UnfitReplicaTest.untilThenClientsAreToldAtOnceThatThereIsNoPrimary` |
| `record/link-blip-reorders-one-connection` | `GatewayLinkTest.whatWasSentOnAReplacedLinkIsNotSequencedBehindTheNewLinksAttempts` |
| `record/one-way-cut-cancels-connected-session` | `GatewayLinkTest.aGatewayThatHearsThePrimaryAndIsNotHeardSaysSoAndRejects`, and that of `cut-cancels-before-java-moves` |
| `replication/ignorant-peer-voids-witness` | The simulator's `WitnessTest.aPeerThatHasLostItsOwnWitnessDoesNotVoidIt` |
| `replication/slow-primary-keeps-shard` | `SlowPrimaryTest` |
| `sessions/cold-port-rejects-mass-cancel` | `PortsOfOneGatewayTest.aPortThatWasNeverUsedHoldsAMassCancelThroughAStall` |
| `sessions/cut-off-gateway-starts-early` | `FromNowTest.soIsOneThatTheGatewayIsCutOffFromAlongWithItsReplica`. Such a logon is now refused. |
| `sessions/fast-clock-loses-fills` | `FromNowTest.aLaterConnectionStartsExactlyAtTheFirstLogonWhateverBecameOfTheClocks` |
| `sessions/high-session-loses-grace` | The gateway's `SessionRecordsTest.aNumberThatHasYetToBeClaimedKeepsAGuardAliveAndArmsNone` |
| `sessions/many-sessions-drop-links` | `SharedDefinitionsTest`, and *new:* `NewListingsTest`. They cover the two causes. No test has thousands of real connections hear a shard. |
| `sessions/rate-limit-for-each-interface` | `WorkerPoolTest.aSessionHasOneRateLimitForAllProtocols` |
| `sessions/second-logon-delays-fills` | `FromNowTest.andSoDoesItsNextConnection` |

Seven need 0.1.0, 0.2.0 or 0.3.0 as the previous release.

| script | test |
| --- | --- |
| `deployment/controls-omit-old-listings` | The journal tools' `ControlsTest.anUnsignedListingFromBeforeTheSeedWasAnOperatorsAndASettingWithoutAListingIsShownById`, `ReleasedVenueTest.aReleasesVenueOpensWhole` |
| `upgrades/earlier-cut-is-never-told` | The gateway's `ReportsTest.cutsThatNoReplicaHasRecordedAreFoundInTheHistory` |
| `upgrades/fix-program-of-030-keeps-busted-trade` | `DictionariesTest.aStockEngineGetsEveryKindOfOrdersFillsAndABustAsATradeCancel` |
| `upgrades/half-finished-upgrade-keeps-tripped-quotes` | *New:* `EarlierLevelTest`. Shards [no longer trade at two levels](rolling-upgrades.md#one-stop-for-level-8). |
| `upgrades/open-all-opens-nothing` | `VenueStateTest.aListingSinceTheUpgradeDoesNotMakeTheVenueLookOpen` |
| `upgrades/released-dictionary-misses-halt` | `DictionariesTest.aSessionGetsTheStatusOfAnInstrumentInACall`. The forms for 0.2.0's dictionary are gone. |
| `upgrades/upgrade-forgets-last-price` | `ReleasedVenueTest.finishingAnUpgradeRestoresTheLastPrices` |

## Left out

| script | why |
| --- | --- |
| `outside/generated-java-client-fails-to-compile` | It downloads a generator, and the run kept to loopback. |
| `manual/delisted-shown-as-halted` | Its browser isn't confined to loopback. |
| `public/mounted-disk-belongs-to-root`, `replicas/west-dead-log-device-looks-well` | Their mounts are private, but their loop devices are the whole machine's. |

## By area

| area | scripts | ran | passed at the first try |
| --- | --- | --- | --- |
| clients | 13 | 12 | 3 |
| deployment | 10 | 8 | 8 |
| directory | 5 | 5 | 1 |
| feeds | 12 | 12 | 9 |
| fix | 15 | 15 | 14 |
| fix-orders | 11 | 11 | 11 |
| history | 4 | 0 | 0 |
| ids | 9 | 2 | 0 |
| libraries | 14 | 14 | 4 |
| manual | 9 | 8 | 8 |
| market | 16 | 16 | 16 |
| operator | 7 | 7 | 6 |
| outside | 6 | 5 | 4 |
| platform | 6 | 6 | 6 |
| promises | 1 | 1 | 1 |
| public | 12 | 11 | 6 |
| record | 7 | 0 | 0 |
| recovery | 7 | 7 | 7 |
| remainders | 24 | 24 | 18 |
| replicas | 5 | 4 | 3 |
| replication | 4 | 1 | 1 |
| sessions | 8 | 1 | 0 |
| storage | 7 | 7 | 4 |
| upgrades | 7 | 1 | 1 |
| web | 15 | 15 | 11 |
| web-orders | 5 | 5 | 4 |

## A real 0.4.0 venue, upgraded

A local venue of four shards took plain orders, stops, icebergs and quotes, with a bust, a halt and risk limits. It was backed up, stopped and started on a33dcd14, by the changelog's steps alone. No step was wrong.

| check | result |
| --- | --- |
| 15,701 open orders, 3,074 fills, 65,267 clearing events, and the exports of trades and controls | The same before and after. |
| Depth, trades, tickers and candles of 201 instruments | The same, but for the shard's position and the ticker's new fields. |
| An order's ID and a cursor of fills from 0.4.0 | The resend gets its first ack, and the cursor gives just the new fills. |
| The `curl` steps of 0.4.0's trading, market data and clearing pages, with North's loss | They work. The ports and one symbol were changed. |
| 0.4.0's first Python order and its market maker, on either library | They trade. |
| 0.4.0's `clearing_to_postgres.py` | It loads the trades. |
| 0.4.0's backup, restored on this release and on 0.4.0 | Both have the same orders and history. An increment of this release can follow it. |
| 0.4.0's commands on the upgraded venue and its folders | They are refused, and say why. |

Not tried: a call or freeze across the upgrade, FIX sessions and Java programs that span it, the release archive, and a venue on separate machines.

## A made-up next release, rolled on

`tools/next-release` made level 9 from 09f9484f. `halyard scenario rolling-upgrade --shards 2 --rate 10000` then ran once, on 12 shared cores at a load average of 50 to 60, and passed all 13 steps.

| figure | result |
| --- | --- |
| Longest ack gap | 263 and 213 ms at the two power cuts, 22 ms at the raise, and at most 151 ms elsewhere |
| `check` | All 1,958,769 actions were verified, and no promise was broken. |
| Retryable rejects | 5,538 |
| Histories | The same in all three sites. |

That is a fortieth of the peak, which was not tried.
