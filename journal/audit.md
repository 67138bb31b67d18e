# The audit: what is promised, what checks it, and what it found

## The evidence

This list was made from the brief and the manual of 0.5.0 by a model that had written neither the product nor the audit, and only then compared with the checks.
It has what clients are promised when nodes are killed, paused, cut off or restarted. A check is a function in `audit/check_*.py`, and a star marks what the comparison added.

| page | promise | check |
| --- | --- | --- |
| promises | An acked action and its fills survive the loss of a site. | `every_site_remembers`, `reports_count_up`, `feeds_count_up`: at the end, each site repeats every ack and replays the whole feed. |
| promises | An instrument has one sequence with no gap, across takeovers. | `one_sequence`, `sequenced_from_live_attempts_in_order` |
| promises | A resent ID gets its first outcome and fills, at any gateway and on any interface. | `one_outcome_for_each_id`, `fills_follow_their_ack`, `refuses_rightly` |
| promises | Nothing from a fenced epoch is reported. | `nothing_else_is_reported`, `one_sequence` |
| promises | With one site lost, a shard waits 2 s at most. | `keeps_trading` |
| promises | Cancels go first, and under overload the quiet trade on. | `cancels_come_first`, `overload_spares_the_quiet` |
| promises | No answer is wrong. | `follows_the_rules`: every ack, fill, update, snapshot and query equals the audit's own books at its position. |
| promises | A node with an old or empty disk catches up before it votes or answers. | `answers_from_no_old_disk`, `waits_while_it_cannot_know` |
| sessions | An attempt or a mass cancel is answered within 2 s, and no order enters later. | `answers_in_time`, `enters_in_time` |
| sessions | A rejected or invalid attempt is never sequenced. | `sequenced_from_live_attempts_in_order`, `refuses_rightly` |
| sessions | Reports resume from cursors at any gateway, each once. | `reports_count_up`, `follows_the_rules` |
| sessions | A session's actions keep their order through reconnects and takeovers. | `sessions_keep_their_order` |
| sessions | A query reflects all that was acked anywhere before it. | `queries_are_fresh`, over HTTP too\*; `market_queries_are_fresh`\* for depth and trades |
| sessions | Just the cursors that saw lost history are refused. | `judges_cursors`, after an acked order is lost on purpose |
| protocol | The later program holds a session, and an ack says whose attempt it was. | `only_a_later_program_displaces`, `acks_name_their_attempt` |
| protocol | A barrier ends doubt, and is answered within 2 s. | `barriers_end_doubt`, `answers_in_time`\* |
| protocol | A snapshot holds all that was acked before its `Subscribe`. | `queries_are_fresh`\* |
| protocol, firm-history | Reports, a feed or a history from now start between the request and its answer. | `now_is_between_request_and_answer`\* |
| controls | A mass cancel takes just its orders, once, and a new primary finishes it. | `mass_cancels_take_what_they_cover`, `mass_cancels_repeat` |
| controls | Cancel-on-disconnect takes the orders of just those who left, in time. | `clears_those_who_leave`, `spares_those_who_stay`, `heartbeats_show_the_guard` |
| controls | A halt holds through faults, and the feed tells it in its place. | `halts_hold`, `statuses_explain_outcomes`, `changes_have_one_place` |
| fix | A session or a drop copy gets every report in order across logons, the same everywhere, and a second time only with PossResend. | `tells_the_same_history`, `reports_come_in_order` |
| http | Pages of fills give each fill once at any gateway, and all that was acked once `more` is false. | `histories_are_whole`\* |
| clearing, firm-history | The stream of orders resumes with no gap and nothing twice, with the same `more`, trade IDs and cuts. | `histories_are_whole`\*, on the firm's stream |
| market-data | The feed resumes at any gateway or feed node with no gap. | `feeds_count_up`, at feed nodes too\* |
| market-data | Depth, trades, candles and tickers show only what is final, and lack nothing after `since_micros`. | `market_data_is_true`\*, for answers and streams |
| operations | While a site is away, another engine can restart on any disk. Acks resume within 2 s of its catching up. | `keeps_trading` and all the above, in the three faults `*-without-site`\* |
| operations | An engine that is stopped hands over first. | the same, in `stop-engine`\* |
| architecture | A gateway that is back from a long cut skips ahead, and its sessions lose nothing. | the same, in `long-cut`\* |
| operations | A shard that can't prove that it is whole acks nothing, and `resume` on two intact disks loses nothing. | `waits_while_it_cannot_know`, in `old-disk-alone`, `two-empty-disks` and `resume` |
| operations | Every node comes back, and none exits by itself. | `runs_soundly`, for feed nodes too\* |

### What stays unchecked

| promise | why, and what else tests it |
| --- | --- |
| The clearing streams of all firms | Python can't read a spike's events. A firm's stream is the same one, filtered. |
| A start at a time of day; a gap in a stream of trades; how fresh a ticker or a candle is | Not built. The manual allows such a gap for reasons that a client can't see. |
| The libraries' order of calls through resends | The audit uses no library. The simulator does, and the background load is only read for its totals. |
| FIX queries, News after a cut, and the replay of a report that the client rejected | Not built. |
| Blocks, rate limits, listings, keys and the end of a day, through faults | Not built. Only halts and one risk limit are tried. |
| A real reboot, torn writes, damaged files and full or slow disks | SIGKILL loses no write. `halyard chaos` damages files, and the simulator does the rest. |
| A site lost just as another returns, a replaced site, and `recover` | `halyard chaos` draws the first two, and `halyard scenario two-sites-lost` plays the last. |
| A cut between a client and its gateway, and wrong clocks | A local cluster has neither. |

### Wrong guesses in the new checks

The check of pages first wanted the taker's fill before the maker's, as in a session's reports. Pages don't keep that order, and the manual promises none for the two sides of a trade.
Either may now come first, and any other change of order still fails.

The audit used to stop and start its new cluster to add its firm. It now only applies the venue file, which the manual says is enough. On a busy machine, the time to the first fault fell from 95 s to 43.

## FIX has no acks

An ExecutionReport says that an order is new before its fills, and an ack says how the action ended. Rebuilding acks from reports would
have put a second guess about FIX between the venue and the checks. So a binary connection follows each FIX session, the usual checks
judge that stream, and the FIX reports must equal what it makes due. The WebSocket maps one to one, and needed no new check.

## Judging a grace period from outside

A client can't know whether its gateway reached the primary, so its own connection proves nothing during a fault, and faults fill most
of a run. A sequenced order does prove it. The check therefore uses only the venue's timestamps: a disconnect needs a stretch in one epoch
with no order of that session, and an absence must end its orders within one epoch. It can't see a period that starts again late.

## What they found

| finding | cause | remedy |
| --- | --- | --- |
| FIX cancels were shed more often than orders (11 of 882 against 19 of 2,074), some as `OVERLOAD` in a cut. | A cancel of an ID that the gateway hasn't seen needs a lookup, and only the primary's miss counts. The lookup failed at once, or after 0.4 s. | It is tried again for 1.4 s. Sending the cancel without it could reserve an ID that a replace is about to use. |
| FIX answers took up to 1.89 s on an idle venue. | The core's 1.5 s began after the adapter's wait. | The adapter has a deadline of its own. The longest is now 1.69 s. |
| A mass cancel was answered twice without `repeat`. | West's stream showed the first one's end after the second was sent. | The gateway asks the primary once more, which costs the answer a round trip. Comparing clocks would have been wrong under skew, and a nonce in the journal a change of format. |

Reading Netty's documents found three faults that loopback hides, since it has no TLS: a request behind a FIX Logon waited for later bytes,
a gentle close sent no `close_notify`, and a dropped reader kept its unsent bytes for 3 s.

## Not warming up HTTP and FIX

A gateway's first HTTP answer takes 83 to 103 ms, and its first FIX logon and order 64 to 74 ms (four gateways each, on a shared 32-vCPU machine).
Fifty actions over each interface in the warm-up made that 20 to 29 and 34 to 41 ms, and each gateway's start 2.5 s longer. A longer rehearsal
would have made the shared core's call sites polymorphic for gateways that only ever serve the binary protocol. Neither was kept.

## Waiting for a halted start

A run crashed while removing North's data folder, which didn't exist yet. `up --patience 4` rightly fails when shards are halted, but it can fail
before a slow engine has opened its folder. An interpreted engine and a patience of 1 s showed that. Ignoring a missing folder would have left a worse
fault: the same start opens each stretch in which a shard must ack nothing, and an engine that isn't up passes that for free. So the audit waits until every replica answers.

## The feed thread and the backfill

Subscribers already reached the feed thread, but asked it nothing. They now repeat a quarter of the traders' queries.
`empty-disk` waits until the replica serves, so nothing relied on one that only counts as a copy. `kill-in-backfill` does, and fails if the fetch ends too soon.

One run each, on commit ede8363 and a shared 32-vCPU machine. Every check passed.

| run | seed | the audit's actions | longest answer | longest without an ack |
| --- | --- | --- | --- | --- |
| the 15 default faults | 887057 | 137,485 | 1.85 s | 0.23 s |
| `--background 400000 --pipeline`: kill-site, kill-in-backfill, isolate, handover | 17361 | 144,480 | 1.83 s | 0.24 s |

Just after North died, West's four replicas still lacked 91 to 441 MB each. No handover was refused. The background load gave up 6,079 of its 48.7 million rows after rejects.

## A primary that opened before its index

Seed 232255, on a busy machine, failed two checks just after all three sites had restarted. Eleven reduces waited 1.4 s and got `OVERLOAD`, and a session's orders were
cancelled 2.1 s after the primary opened, but under 2 s after the first action that it sequenced. By reading, both have one cause: the primary took attempts while its ID index
was still catching up with the log, and could only hold them. It now opens once the index is complete, so until then clients are told at once that there is no primary.

## Three runs on a starved machine

All three failed, and none has been repeated. The first two ran beside 100,000 actions a second, on 32 vCPUs with a load average of 115 to 165. Single turns of a node's thread took up to 3.6 s.
Neither lost an action or showed a wrong book, history or price, and no shard went over 0.75 s without an ack. Each failed four checks.

| seed | faults | the audit's actions |
| --- | --- | ---: |
| 349293 | `long-cut`, `empty-disk`, `stop-engine`, `empty-disk-without-site` | 121,697 |
| 683246 | `one-way-cut`, `kill-site`, `crash-without-site` | 123,920 |

| finding | times | cause, by reading |
| --- | --- | --- |
| A grace period of 2 s ended after as much as 7 s, on a primary that went on matching. | 6 and 11 deadlines | `Guards` counted at most 50 ms of each gap between two looks. In the case that was traced, the sequencer's turns took 60 to 200 ms. |
| A cancel got `OVERLOAD` after about 1.5 s. Once, two later orders of another session were acked meanwhile. | 27 and 1 | Probably no credit for cancels all that time: see below. |
| A reduce got `OVERLOAD` within 0.7 s. | 1 and 3 | Its second began when its socket was last found empty: see below. |
| An answer took over 2 s from its sending, and up to 4.3 s. | 86 and 238 | Most were on three FIX connections. The one that was traced was still getting repeats for the requests that the gateway had asked for again at its logon. The manual counts from the reading, which a client can't see. |
| A malformed FIX order got `IN_DOUBT`. | 0 and 3 | FIX looks up the ID of a bad request, and that ran out of time. The check was wrong: a used ID is owed its first reports, so without the lookup only "unknown" is true. It now allows that after 1 s, where it allowed a reject. These took 1.32 to 1.56 s. |
| A good FIX reduce was called an ambiguous chain, and touched no order. | 0 and 1 | Its chain [began with a refused cancel](bugs/chain-from-a-cancel.md). That is still open. |
| A FIX order with a foreign account got `OVERLOAD`. | 1 and 0 | The check was wrong. The order was shed unread, in the same 3 ms as 14 good requests of its socket. |

In these runs the audit learned that an engine had caught up only once `up` had returned, which was 12 to 24 s after acks had resumed. It now polls meanwhile.

A third run, seed 177452, had `old-disk-without-site` and `resume` beside 40,000 actions a second, and was stopped during the trials of cursors. Its 57,340 actions failed two checks, both during `resume`.
Eleven answers took over 2 s, among them one of 2.27 s. And a WebSocket's cancel was called an ambiguous chain. That was [a bug that could cancel the wrong order](bugs/unheard-symbol-links-everywhere.md), and is fixed.
Both ambiguous chains were first put down to a logon without shard 0, which the records refute.

### Reduces and cancels that were shed

A gateway can't see when a request came, so it counts a reduce's second from when it last found the socket empty. A new connection takes that time from its listener.
The check counts from the oldest unanswered request of the same connection, which is later if the reading has been behind for long. No log has the gateway's time, so these causes are inferred from the answers around them.

| reduce | what the record shows |
| --- | --- |
| HTTP, after 0.54 s | Fourteen requests to that gateway, the oldest 1.07 s old, were rejected within 4 ms. The listener seems to have been left for that long. |
| two on a WebSocket, after 0.26 and 0.19 s | For a second that connection's orders were all rejected, after waits that fell from 0.8 s to 0.1, and then accepted again. That is what one fixed expiry gives. |
| FIX, after 0.65 s | That connection's rejects had been 0.4 to 1.2 s late for over three seconds, and the orders on both sides of it were rejected with it. |

The manual promises a reduce no least time, and lets any request that has waited too long get `OVERLOAD`.

The cancels got that after 1.4 to 1.6 s, as one does that is still unsent at its deadline. Cancels have [credit of their own](credit.md), and leave new orders an eighth of what is released, so another session's order can pass one that waits. Its own connection's can't.
The two runs shed 17 of 49,377 cancels at their first attempt, and 3,682 of 102,816 orders. So cancels came first on the whole, but not in every pair. The check allows no shed cancel, which holds only for a venue that can take all of its cancels.
Neither check was changed, so both will fail again on such a machine.

## Beside a spike, on a quiet machine

Seed 990278 ran on cc7600e5, beside 400,000 actions a second, and drew `pause-engine`, `kill-all`, `overload` and `old-disk`. Its 131,997 actions kept every promise about losses, order and outcomes, and the slowest answer took 1.88 s.
It failed three checks. Three resubmissions of an acked FIX order were shed without a lookup, three cancels from West were shed, and the background load ended with 256,194 rows unresolved.
All three followed `kill-all`, when [a backlog of cancels kept the venue overloaded](bugs/backlog-of-cancels-drains-slowly.md). The first two were not traced.

With [pacing](pacing.md), the same seed was run twice on f6a4dcbc. Both times the background load ended with no row unresolved. Both runs were stopped after 400 s, before their checks had spoken, so the seed has not been shown to pass.

### A verdict at last

The check of shed attempts walked all attempts of the run for each unknown answer, and pacing makes many of those. On one record it took 127 s, and the summary did that work again. Attempts are now indexed by connection and entries by type, and all checks and the summary take 26 s. No check's rule changed.

The seed then ran once on de7748d5, on a quiet machine of 32 vCPUs, in 368 s: 45 to start, 95 of faults, 113 to resubmit and try the rivals and order types, 84 for the cursors and 26 to check. It drew `pause-engine`, `kill-all` and `overload`.
Its 44,728 actions kept 26 of the 28 promises, the slowest answer took 1.68 s, and the background load left no row unresolved. **It failed two checks.** A shorter run of the last two faults, on a build that logged why it shed, gave these causes.

| finding | cause | since |
| --- | --- | --- |
| 74% of the attempts at FIX orders were shed during the flood, against 60% of the flood's own. | [The replay after a broken connection](bugs/fix-replay-keeps-orders-out.md) | Shorter, but still open. |
| Nine cancels or reduces were shed. The three that it printed were HTTP cancels, 17 s after `kill-all`. | In the shorter run, four cancels were shed in the first 3 s of the new primaries, which were cold and read their sockets over a second late. Two were dropped by pacing, and two were still unsent at their deadline. | [Pacing spares cancels of open orders](bugs/paced-cancels-of-open-orders.md). A primary that is so late can still cause this. |

The seed has not been run whole since those changes.

Seeds 349293 and 683246 ran once on the same commit and machine, both at the same time, each beside 100,000 actions a second. So the machine was starved again. The order of `--only` below gives the faults in the order of their first runs, whose sites weren't recorded.
Neither lost an action or gave a wrong answer, and no grace period ended late. Both failed, and the causes weren't traced. Seed 177452 was not run.

| seed | `--only` | failed |
| --- | --- | --- |
| 349293 | `stop-engine,empty-disk,empty-disk-without-site,long-cut` | 157 answers took over 2 s, and up to 5.1. Three reduces were shed. All that it printed fell in the first 15 s of `long-cut`. |
| 683246 | `crash-without-site,kill-site,one-way-cut` | 51 answers took over 2 s, and up to 2.9. Those that it printed were West's, 3 s into `one-way-cut`. |

Those two faults began about a second apart, as did the two loads on their cold clusters.
