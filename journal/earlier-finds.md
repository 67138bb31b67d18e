# The earlier testers' scripts on 0.5.0

Each script shows one bug of an earlier release on real processes. Nobody had run them since 0.4.0, and 0.5.0 changes contracts that some of them test.
They ran unchanged on a33dcd14, three or four at a time, on a machine whose load average was 100 or more. So they judge answers, and not speed.

**This run is partial.** Of 239 scripts, 93 ran, 4 were left out and 142 have yet to run. At the first try 84 passed, 5 failed and 4 had no verdict. None has shown a regression, but one failure is unexplained.

## Those that didn't pass

| script | result | why | the test that tells its story now |
| --- | --- | --- | --- |
| `fix/known-06-live-order-rejected` | Fails: OrdStatus 8 with OrderID `NONE`. | A changed contract: "Under the wrong account or symbol, a FIX request about a live order is told that there is no such order." | FIX's `InvalidRequestTest.anAmendmentUnderAnotherOfTheFirmsAccountsOrSymbolsNamesNoOrderAndLeavesTheLiveOne` |
| `web/removed-accounts-still-reachable` | Fails: the firm reads the fill. Its order still rests. | A changed contract: "A firm gets all reports of its orders on a withdrawn account". | `KeysTest.aFirmNeitherListsNorCancelsOnAccountsThatItLostAndItsClientsMayComeBack`, `LostAccountTest` |
| `web-orders/others-rejects-erase-chains` | Fails: 200 of 200 cancels over HTTP get `reserved`. | A changed contract: "Only the FIX connection or WebSocket that sent a failed amendment knows its order." | The web's `ChainsTest.overHttpAFailedIdMeansNothingAndTheAnswerSaysSo` and `aFirstIdTakesThePlaceOfAFailedOne` |
| `remainders/earlier-program-wins-close-start` | Fails: a program in West stops one that starts 10 ms later in North, 5 times in 5. | A changed contract: "Of a session's connections, only the latest that acts goes on", and ages order nothing. West's logon reaches shard 0 last. | `RankedProgramsTest.ofStartsThatOverlapExactlyOneGoesOn` and `oneThatStartsJustAfterAnothersOfferOutranksIt` |
| `web/strangers-pings-freeze-port` | Fails: a wait of 2.55 s, where 2 are allowed. | **Unexplained.** It ran at a load average of about 300, just after the machine had run out of memory. Three alternating pairs then gave 0.03 to 0.05 s on 0.4.0, and 0.04 to 0.12 s on this code. Run it on a quiet machine. | `FloodsTest.aStrangerThatOnlyPingsIsClosed`, `ShareTest` |
| `outside/long-text-stops-philadelphia` | No verdict. | It compiles its client against a node's libraries, and Philadelphia is now only a test dependency. | `StockEngineLimitsTest.philadelphiaReadsARetryableReject` |
| `operator/rolling-timeout`, `web/http-mass-cancel-overtakes`, `web/key-rotation-hangs-mass-cancel` | No verdict. | `up` or `status` timed out while the machine was out of memory. Each had one more try, and passed. | |

The quotations are rows of the [changelog](../CHANGELOG.md#upgrading-a-firms-programs). All of `web` and four scripts of `operator` ran during or just after that shortage of memory.

## Left out

| script | why |
| --- | --- |
| `outside/generated-java-client-fails-to-compile` | It downloads a generator, and the run kept to loopback. |
| `manual/delisted-shown-as-halted` | Its browser isn't confined to loopback. |
| `public/mounted-disk-belongs-to-root`, `replicas/west-dead-log-device-looks-well` | Their mounts are private, but their loop devices are the whole machine's. |

## By area

| area | scripts | ran | passed at the first try | not yet run |
| --- | --- | --- | --- | --- |
| clients | 13 | 0 | 0 | all |
| deployment | 10 | 0 | 0 | all |
| directory | 5 | 0 | 0 | all |
| feeds | 12 | 0 | 0 | all |
| fix | 15 | 15 | 14 |  |
| fix-orders | 11 | 11 | 11 |  |
| history | 4 | 0 | 0 | all |
| ids | 9 | 0 | 0 | all |
| libraries | 14 | 0 | 0 | all |
| manual | 9 | 8 | 8 |  |
| market | 16 | 16 | 16 |  |
| operator | 7 | 7 | 6 |  |
| outside | 6 | 5 | 4 |  |
| platform | 6 | 0 | 0 | all |
| promises | 1 | 1 | 1 |  |
| public | 12 | 0 | 0 | all that are not left out |
| record | 7 | 0 | 0 | all |
| recovery | 7 | 4 | 4 | `increment-saves-damage`, `restore-refuses-mounted-disk`, `trace-omits-bust` |
| remainders | 24 | 6 | 5 | `fix-cancel-misses-after-failover`, `fix-resend-request-loses-fills`, `fix-reset-hides-lost-requests`, `fix-status-rejects-live-quote`, `halted-cancel-ends-no-doubt`, `mass-cancel-takes-later-quote`, `option-at-logon-never-armed`, `own-live-order-called-rejected`, `own-reduce-looks-like-bust`, `paused-primary-passes-deadline`, `pulling-quotes-drops-disconnect-guard`, `replace-ignores-self-trade-mode`, `reserved-quote-acked-as-cancelled`, `restart-recipe-mishandles-busts`, `revoked-key-trades-after-pause`, `shrunk-quote-untold-to-owner`, `trip-forgotten-while-shard-is-down`, `woken-gateway-refuses-new-key` |
| replicas | 5 | 0 | 0 | all that are not left out |
| replication | 4 | 0 | 0 | all |
| sessions | 8 | 0 | 0 | all |
| storage | 7 | 0 | 0 | all |
| upgrades | 7 | 0 | 0 | all |
| web | 15 | 15 | 11 |  |
| web-orders | 5 | 5 | 4 |  |

Most scripts of `history`, `ids`, `record`, `replicas`, `replication` and `sessions`, and some of `deployment`, speak versions 2 or 3 of the binary protocol, which 0.5.0 refuses. They need a port before they can say anything.
Those of `upgrades` want 0.2.0 or 0.3.0 as the previous release.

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
