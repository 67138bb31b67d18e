# Bugs by family

Each page says who found a bug, its cause, its fix and what that cost. The [README](../../README.md#known-issues) and [the manual](../../docs/limits.md#known-issues) list those that are still open.
A model sorted them by cause. A dagger marks a bug that an earlier fix caused or left.

Seven families outlived every patch, and ended only when their design was replaced. A page for each says why.

| family | what ended it |
| --- | --- |
| [Who holds a session](family-holders.md) | One journaled number. |
| [Which order an amendment names](family-order-names.md) | The journal, and the ID that began the chain. |
| [The libraries' resends](family-resends.md) | A barrier after each move. |
| [Where reports start](family-starts.md) | A position that the shard gives, or a refusal. |
| [Timers and the time of day](family-timers.md) | Monotonic time, and journaled steps. |
| [FIX's view of an order](family-reports.md) | Reports that are made from the journal alone. |
| [Prices after a bust](family-busted-prices.md) | Reading the trades again. |

## Which order an amendment names

- [A FIX replace was in doubt where it used to be rejected, and a cancel was lost with its link](amendments-to-a-silent-primary.md) †
- [After a crash, a cancel of the replace in flight missed its order](cancel-after-reconnect.md)
- [A cancel that named an invalid replace left the order resting](cancel-behind-invalid-replace.md)
- [A cancel that named a rejected replace was refused for good](cancel-behind-rejected-replace.md)
- [From West, a cancel behind many shed replaces got `no_primary`](cancel-behind-shed-replaces.md)
- [A chain that began with a quote stopped its shard](chain-to-quote-stops-shard.md)
- [After a takeover, a sound chain was called invalid](chain-invalid-after-takeover.md)
- [After a takeover, a name that came just after its use is called ambiguous](name-just-after-its-use.md) †
- [A cancel that named a replace which an out-of-touch gateway had rejected left the order resting](cancel-behind-unheard-replace.md)
- [A FIX cancel that named an unreadable replace left the order resting](cancel-behind-unreadable-replace.md)
- [A replace for a symbol that its gateway hadn't heard of led a cancel to another instrument's order](unheard-symbol-links-everywhere.md) †
- [A chain that began with a refused cancel is called ambiguous](chain-from-a-cancel.md)
- [A cancel took the wrong one of two waiting replaces with one ID](cancel-follows-duplicate-of-waiting-replace.md)
- [A cancel that named a replace waiting at HTTP's barrier left the order resting](cancel-misses-waiting-replace.md)
- [A FIX cancel followed an invalid duplicate of a waiting replace to the wrong order](fix-cancel-follows-invalid-duplicate.md)
- [After a lossy resume, a FIX cancel could end another order than it named](fix-recalls-lost-names.md)
- [Over FIX, the earlier of two invalid replaces with one ClOrdID won](fix-reused-invalid-id-keeps-old-order.md) †
- [Over FIX, the cancel of a shed order cancelled another](fix-shed-order-cancel-hits-other.md)
- [A cancel followed its `ref_id` to another order, inside the gateway](gateway-search-follows-reused-id.md)
- [A cancel whose guess was wrong followed only one link of its chain](guessed-cancel-follows-one-link.md)
- [An ID that was used again at another port could lead a request to the wrong order](id-reused-elsewhere-redirects-request.md) †
- [An ID that another port took while an amendment was on its way redirected it](rival-takes-id-in-flight.md)
- [A reuse that looked like a resend redirected an earlier amendment](reuse-hidden-by-live-id.md)
- [A replace was called ambiguous though the one that it named was accepted](pipelined-link-lost-its-date.md) †
- [An invalid replace's ID could turn a cancel to the wrong order](invalid-replace-misleads-cancel.md) †
- [A request that changed nothing sent a cancel of a live order's ID to another order](outdated-duplicate-overrules-venue.md) †
- [The Python client cancelled the wrong order](python-cancel-hits-wrong-order.md) †
- [The Python client resent a cancel that named a replace which it had dropped](python-cancel-names-dropped-replace.md) †
- [A Python cancel that named an invalid replace missed its order after a move](python-cancel-names-invalid-replace.md)
- [The Python client stayed with a gateway that did not hear it, and then missed an order](python-cancel-names-timed-out-replace.md)
- [The Python client cancelled the wrong order once an invalid replace's ID was used again](python-invalid-id-cancels-wrong-order.md) †
- [A Python cancel that waited for a gateway followed its `ref_id` to another order](python-resend-follows-reused-id.md) †
- [The Python client could rewrite a `ref_id` to another order's ID](python-first-id-names-another-order.md) †
- [A chain that was shortened too soon lost its order](shortened-chain-loses-order.md) †
- [A cancel took an order that was placed after it was sent](pipelined-cancel-hits-reused-id.md) †
- [While a backup rebuilt its ID index, its site rejected cancels that needed a lookup](rebuilding-backup-rejects-cancels.md)
- [A reduce was shed when it came right behind the repeat of its order](reduce-shed-behind-repeat.md)
- [A resent FIX replace kept the cancel that named it waiting](resent-replace-holds-cancel.md) †
- [A resent reduce or replace that had been acked was rejected with no lookup](resent-replace-not-looked-up.md)
- [After all engines restarted at the peak, unanswered lookups were called overload](restart-at-peak-sheds-reduces.md)
- [A new that reused a replace's ID made cancels by that ID fail](reused-id-hides-chain.md)
- [A reused ID could lead a request that names it to the wrong order](reused-id-redirects-open-request.md) †
- [A FIX cancel waited because another symbol's request had the ID that it named](same-id-elsewhere-holds-cancel.md) †
- [Unchanged resends of a shed order and its replace held a cancel up](shed-order-resend-holds-cancel.md) †
- [A deposed primary's miss gave a cancel a final refusal](stale-primary-loses-chain.md)
- [`desk cancel` denied an open order that was named by its latest ID](desk-cancel-denies-open-order.md)
- [After a failover, a FIX cancel that named a rejected replace missed its order](fix-cancel-misses-after-failover.md)
- [The manual let a refused cancel end the doubt about a replace](halted-cancel-ends-no-doubt.md)
- [A cancel took a new order that had used the ID of a waiting replace](new-orders-ack-taken-for-replaces.md)
- [Another firm's past rejects made a cancel miss its order](others-rejects-erase-chains.md)
- [`desk cancel` said that a quote was cancelled, and its kept side then traded](desk-cancel-leaves-kept-side.md)
- [A chain was called ambiguous if a copy of one link overtook the link before it](copy-overtakes-its-link.md)
- [A chain is called ambiguous if more than 8 of its failed links are resent elsewhere](long-resend-hides-its-link.md) †
- [A chain was called ambiguous if a lookup took one of its links for an order](lookup-takes-link-for-order.md)
- [A refused copy of a replace can lead a cancel to a later order](refused-copy-cancels-reused-id.md)
- [A cancel was acked, and an order that had been resent stayed open](cancel-misses-resent-order.md)
- [A cancel behind a rejected replace was ambiguous if the order had come over HTTP](http-order-chain-is-ambiguous.md)
- [A Python program resubmitted an order, and its cancel then missed it](python-resubmission-breaks-chain.md)
- [A Python cancel missed a resent order behind three replaces](python-long-chain-loses-root.md)

## Firms, keys and listings from copied files

- [Just after a pause, a gateway called a new instrument unlisted](paused-gateway-denies-new-listing.md)
- [`journal controls` gave an operator a gateway's change of accounts](account-change-inside-command.md)
- [`journal controls` left out 0.1.0's listings](controls-omit-old-listings.md)
- [A gateway that was out of touch said that there were no instruments](cut-off-gateway-lists-nothing.md)
- [A gateway that was merely behind called a new instrument or account invalid](new-listing-called-invalid.md)
- [The Java library threw for a symbol that had just been listed](java-denies-new-symbol.md) †
- [A cut-off gateway with an outdated venue file called an acked order invalid](cut-off-stale-gateway-calls-acked-invalid.md)
- [A `credentials` that failed had replaced working files](failed-credentials-replace-working-ones.md)
- [A symbol that was added to the venue file could get a delisted instrument's orders](file-listing-inherits-delisted-book.md) †
- [Engines checked the first seed against the file that they started with](first-seed-uses-stale-file.md)
- [A first start on two venue files left a venue that accepted neither](first-start-splits-a-firm.md)
- [A gateway exited when a shard contradicted a file that it had adopted](gateway-exits-on-adopted-file.md)
- [A setting for an unlisted instrument closed every WebSocket status feed](halt-before-listing.md)
- [The Java client used a lost listing's ID for the symbol that took it](java-keeps-lost-listing.md)
- [The Java client called a symbol unlisted before it had heard of its shard](java-query-calls-symbol-unlisted.md)
- [`key add` and `key revoke` deleted the comments in a list of keys](key-command-drops-comments.md)
- [An older edit that reached a gateway late passed for the firm's latest accounts](late-edit-passes-for-latest.md) †
- [`instrument list` gave a delisted instrument's ID and orders to a new symbol](listing-inherits-delisted-book.md)
- [A change of a firm's accounts that a resume lost was not journaled again](lost-account-change-not-retold.md)
- [Adding thousands of firms stopped every shard](many-firms-stall-the-seed.md)
- [While shard 0 was away, more accounts for a firm stopped its old ones on every shard](more-accounts-freeze-old-ones.md) †
- [Giving a firm more accounts stopped its clients for good](more-accounts-stop-clients.md)
- [With one shard down, a command with a name that it held changed nothing](named-control-stops-at-down-shard.md)
- [One gateway's outdated venue file stopped a client for good](one-gateway-refuses-key-for-all.md)
- [The libraries called a listed symbol invalid](python-invalid-for-listed-symbol.md)
- [The Python client gave the tick and lot of a lost listing](python-keeps-lost-terms.md)
- [A firm that the journal had refused heard another's reports, and cancelled its orders](refused-firm-acts-as-another.md)
- [A refused firm's mass cancel still took its rival's orders at an idle port](refused-firm-cancels-on-cold-port.md) †
- [A mass cancel spared accounts that the firm had been given for the second time](regrant-spared-by-mass-cancel.md) †
- [As a cut healed, a gateway called an acked order's instrument unknown](rejoining-gateway-calls-acked-invalid.md)
- [A gateway with an outdated venue file left an open order out of a firm's list](rejoining-gateway-omits-open-order.md)
- [A firm still read the fills, and cancelled the orders, of accounts that it had lost](removed-accounts-still-reachable.md)
- [After a restore, `journal` used the backup's venue file for ever](restored-venue-file.md)
- [A revoked key still traded at a gateway whose venue file was missed](revoked-key-at-missed-gateway.md)
- [A shard that had been away went by its old copy of the directory](returned-shard-keeps-old-directory.md)
- [`venue apply` removed a key that `key add` had just made](apply-removes-key-just-added.md)
- [`venue apply` revoked a key without saying so](apply-revokes-in-silence.md)
- [`key add` gave a firm that had been left out a key with no accounts](key-add-for-returning-firm.md)
- [A gateway with an outdated venue file hid the fills of a firm's new accounts for good](stale-file-drops-fills-for-good.md) †
- [A gateway with an outdated venue file spared a firm's new accounts in its mass cancel](stale-file-narrows-mass-cancel.md) †
- [A gateway that had been cut off listed a symbol a second time](symbol-listed-on-two-shards.md)
- [`key revoke` failed on a file with a tab before `=`](tabs-stop-key-revoke.md)
- [Accounts that were given back stayed hidden, if the first gateway to know had been down](unjournaled-regrant-drops-fills.md) †
- [A gateway that knew no key yet called a good request invalid](unknown-key-ends-pipeline.md)
- [One instrument that could not be listed kept its shard's others from their halt](unlisted-name-stops-halt.md)
- [A venue file that arrived unreadable was never read again](unreadable-file-never-reread.md)
- [After the upgrade, a firm whose range had been shifted and put back could not list its open orders](upgrade-blocks-open-orders.md) †
- [Thousands of firms that waited for shard 0 slowed a gateway's acks](waiting-firms-slow-gateway.md) †
- [Two edits of a firm that waited out an outage landed on different shards](waiting-firms-split-the-shards.md)
- [Listings that had waited out an outage landed together, one symbol on two shards](waiting-listings-land-on-two-shards.md) †
- [A feed node's credentials could trade, and revoke any key](feed-credentials-trade.md)
- [`firm show` gave only a firm's lowest range of accounts](firm-show-hides-accounts.md)
- [`key add` with an old file brought a removed firm back](key-add-revives-removed-firm.md)
- [Two `key add` commands wrote one key file](key-adds-share-one-file.md)
- [Two key commands, one through a link, lost a change](linked-file-loses-revocation.md)
- [After any revocation, `venue apply` needed every shard](old-revocation-fails-apply.md)
- [A revoked key could have a session's orders cancelled](revoked-key-cancels-orders.md) †
- [A revoked key still read at a gateway that was cut off](revoked-key-reads-in-a-cut.md)
- [Orders sent after `key revoke` had succeeded entered the book](revoked-key-trades-after-pause.md)
- [A gateway that woke from a pause called a new key bad](woken-gateway-refuses-new-key.md)
- [After a revocation, a good key's cancel-on-disconnect was never armed](revocation-disarms-good-key.md) †
- [A revoked key's logon still wrote to its session's record](revoked-key-writes-session-records.md)
- [A venue file that couldn't be edited kept a key from being revoked](uneditable-file-keeps-key.md)
- [The test of the limit on requests without a key failed on a busy machine](keyless-limit-test-timed-the-machine.md)
- [A key that was revoked in a cut still read acks and fills, by resending IDs](revoked-key-reads-by-resending.md)
- [A change to the directory that came back after a cut had no row](returned-directory-change-has-no-row.md)
- [A new primary took a revoked key's orders](new-primary-misses-inherited-revocation.md)
- [Requests that waited in a gateway outlived their key or their account](waiting-request-outlives-its-key.md)

## The order of a session's actions, and who holds it

- [A replace was acked before its session's cancel-on-disconnect was journaled](amendment-acked-before-guard.md)
- [Two FIX connections both traded on a shard that was away at the later logon](fix-logon-in-a-cut-fences-nothing.md)
- [A connection that was left switched cancel-on-disconnect back on behind a FIX logon](left-connection-rearms-behind-fix.md)
- [A library and a later FIX connection both traded](library-and-fix-both-trade.md)
- [In a handover, a closed connection's reduce passed the next connection's replace](closed-reduce-passes-fence.md)
- [A closed WebSocket could delay its cancel-on-disconnect](closed-socket-stays-present.md)
- [A session that was back just in time lost its orders](back-in-time-loses-orders.md)
- [Two connections that were used at once had no order between them](connections-used-at-once.md)
- [A dead program's late logon stopped its successor](dead-logon-stops-successor.md)
- [Just after a move, the new connection's reduces were rejected](fence-sheds-new-connections-reduce.md) †
- [After a handover, an order was sequenced behind its connection's later one](handover-resends-passed-order.md)
- [A large backlog on a closed connection passed the fence](held-backlog-passes-fence.md)
- [Bytes that the network released during a takeover passed the next connection's action](held-bytes-pass-at-takeover.md)
- [An order that the network held was sequenced behind the next connection's mass cancel](held-order-outlives-mass-cancel.md)
- [An order over HTTP switched cancel-on-disconnect off](http-disarms-cancel-on-disconnect.md)
- [Over HTTP, a mass cancel swapped places with the orders around it](http-mass-cancel-overtakes.md)
- [Two Java clients of one session threw each other off for ever](java-fights-after-superseded.md)
- [With three changes in doubt, the Java client resent the first behind the third](java-resend-passes-third-action.md)
- [The Java client resent a lost change behind a later one that was acked](java-resend-undoes-acked-replace.md)
- [The Java client resent a new order behind its own refused reduce](java-resends-new-behind-its-reduce.md)
- [A reduce was shed if the news of its session's old connection was slow](late-fence-sheds-reduce.md) †
- [A short cut between sites reordered one unbroken connection](link-blip-reorders-one-connection.md)
- [Of two clients of one session, the older could stop the newer](older-client-wins-by-moving.md)
- [The older of two clients stopped the newer, from a shard that it had never used](older-client-wins-on-unused-shard.md) †
- [Both of a session's programs stopped](both-programs-stop.md) †
- [A late offer let the earlier program stop the later](late-offer-ousts-later.md) †
- [A program whose logon reached no shard outranked a later one](logon-that-reached-no-shard.md) †
- [With a shard away, a starting gateway took longer than a grace period to accept a logon](starting-gateway-outlasts-grace.md)
- [The Python client resent changes in a random order](python-resend-undoes-replace.md)
- [The Python client stopped for good on its own late logon](python-superseded-by-itself.md)
- [The Java client stopped for good on its own late logon](java-superseded-by-itself.md)
- [An attempt on a broken connection was sequenced behind the next connection's](reorder-across-reconnect.md)
- [A mass cancel that the gateway sent again cancelled later orders](resent-mass-cancel-loses-place.md)
- [A library's resend could swap a mass cancel and an order](resent-mass-cancel-takes-later-orders.md)
- [Cancel-on-disconnect took the orders of a session that had not been away for long enough](present-session-cancelled.md) †
- [A dead connection switched cancel-on-disconnect back on](stale-presence-cancels-orders.md)
- [A client that came back to a standby connection did not fence the one that it left](standby-raises-no-fence.md)
- [A pull of quotes missed earlier quotes and took later ones](pull-of-quotes-out-of-order.md)
- [`journal controls` wrote a firm's ID with no guard against formulas](controls-leave-id-unguarded.md)
- [Of two programs that start close together, the earlier can stop the later](earlier-program-wins-close-start.md)
- [A connected client lost its orders in a cut](equal-reach-loses-orders.md)
- [Fills that a FIX client asked for again were never replayed](fix-resend-request-loses-fills.md)
- [After a reset of FIX numbers, lost requests were never asked for](fix-reset-hides-lost-requests.md)
- [A pipelined mass cancel passed the queries before it](mass-cancel-passes-query.md)
- [Cancel-on-disconnect that was asked for during a cut left orders open](option-at-logon-never-armed.md)
- [A gateway that began a shard anew forgot what closed connections still owed](skip-drops-debts.md)
- [A fill that a FIX client rejected during a cut never came again](receipt-drops-owed-withdrawal.md)
- [One disconnect cancelled twice, and took later orders](owed-guard-fires-twice.md) †
- [A connection that was left cut its successor's grace short](owed-guard-shortens-grace.md) †
- [A session's only program was told that a later one had taken over](program-is-its-own-rival.md)
- [Removing a quote switched off a dead program's cancel-on-disconnect](pulling-quotes-drops-disconnect-guard.md)
- [A replaced FIX connection confirmed fills that its successor never got](replaced-connection-confirms-fills.md)
- [A replaced program traded again once its successor was gone](replaced-program-outlives-successor.md)
- [A replaced program went on trading on other shards](replaced-program-trades-on.md)
- [Losing a site stopped a sharing client in the surviving site](shared-session-stops-at-failover.md)
- [A gateway that woke from a pause started a dead session's grace period again](woken-gateway-restarts-grace.md)
- [In a cut, an earlier logon's grace period outlasted a later one's](older-guard-drops-newer.md) †
- [A connection that was left still cut its successor's grace short](owed-guard-still-shortens-grace.md) †
- [A logon at a gateway that had just paused kept the old grace period](paused-logon-keeps-old-grace.md) †
- [In a cut, a program's grace period outlasted its successor's](earlier-owed-period-beats-later.md) †
- [A request from a cut cancels a later sharer's orders](owed-guard-cancels-later-sharer.md) †
- [A logon from a cut took the orders of the session's connected holder](cut-off-logon-cancels-later-holders-orders.md)
- [A dead client's guard came back, and took its successor's orders](left-sharer-cancels-successors-orders.md)
- [A closed sharer's late order ended a guard that had been confirmed since](order-in-doubt-ends-guard.md)
- [A sharer's cancel-on-disconnect was dropped](sharers-guard-is-dropped.md)
- [A Python cancel ended another sender's order](python-cancel-ends-sharers-order.md)
- [A carried request for cancel-on-disconnect spared orders that it should take](carried-guard-misses-after-any-sharer.md)
- [An earlier sharer could still end a confirmed guard](earlier-sharer-still-releases.md)
- [A new holder's late request overruled what was decided after it had left](late-holder-overrules-later-decisions.md)
- [A holder freed an engine without telling it that its namesake had run](shunning-holder-frees-former-engine.md)
- [A late holder's request cancelled a sharer's later order, if an earlier holder had acted last](holders-mark-hides-sharers.md)
- [A Python cancel ended another sender's order, if the ID was named before it was sent](python-named-first-ends-sharers-order.md)

## Answers that name no request

- [A FIX request that had been sequenced was rejected](fix-rejects-sequenced-request.md)
- [An order that had been acked was then called unknown](unknown-after-ack.md)
- [Open: an outside client counted wrong answers in one overloaded run](wrong-answers-in-one-overload.md)
- [After a takeover, a cancel that was sent once was called a repeat](first-cancel-called-repeat.md)
- [After a takeover, a mass cancel that was sent once was called a repeat](first-mass-cancel-called-repeat.md)
- [Of two FIX requests with one ClOrdID, one got no answer](fix-twin-never-answered.md)
- [A brand-new order was called a repeat](fresh-id-called-repeat.md)
- [Of overlapping HTTP requests with one ID, the first got 504 or was called a repeat](http-twin-never-answered.md) †
- [An ID that another connection has just used can get a receipt that is no repeat](just-acked-id-is-no-repeat.md) †
- [A mass cancel that had been answered before was not called a repeat](old-mass-cancel-called-new.md) †
- [Two calls with one new ID were both called a repeat](python-twin-calls-both-repeat.md)
- [Of two calls with one ID, the later took the earlier's answer](python-twin-takes-others-answer.md) †
- [A resubmission that a replayed report answered was not called a repeat](replayed-report-is-no-repeat.md)
- [An order with a quote's ID got the bid's ack](order-gets-a-quotes-ack.md)
- [An invalid WebSocket request lost its number](bad-list-loses-request-number.md)

## FIX's view of an order

- [One FIX report could have two OrigClOrdIDs](orig-clordid-of-failed-request.md)
- [FIX called an order live that another session had cancelled](ended-by-another-session.md)
- [A late FIX cancel was reported behind later reports](fix-cancel-reject-out-of-order.md) †
- [One firm's FIX replays exhausted a gateway's heap](fix-held-reports-kill-gateway.md) †
- [In West, a storm of FIX cancels of ended orders held up the session's reports](fix-late-cancels-hold-all-reports.md) †
- [A replayed OrderCancelReject called a cancelled order New](fix-replay-calls-cancelled-order-new.md) †
- [A replayed OrderCancelReject made a finished order look live](fix-replayed-cancel-reject-revives-order.md)
- [After another session's replace, FIX reports gave the old Price and OrderQty](fix-reports-stale-price.md)
- [A cancel under the wrong symbol gives OrdStatus 8 for a live order](known-06-live-order-rejected.md)
- [Reports of an order that the session doesn't follow lack its history](known-07-reports-lack-history.md)
- [After a reconnect, a live order was Rejected under a fresh ExecID](rejected-again-after-reconnect.md)
- [An order's session never heard the fills of another session's replace](replace-fill-wrong-session.md)
- [An invalid FIX replace that named its own used ClOrdID was refused, not repeated](self-naming-invalid-skips-repeat.md)
- [A status request behind its own order said Rejected](status-passes-order.md)
- [Over FIX, the bust of a quote's side had OrdStatus B and no quantities](bust-of-a-quote-has-no-status.md)
- [A wholly busted order had two statuses and two IDs](wholly-busted-order-has-two-answers.md)
- [A FIX refusal gave an ended order's first ID as OrigClOrdID](ended-order-has-first-id.md)
- [An invalid FIX order with a quote's ID was in doubt for ever](invalid-order-in-doubt-for-ever.md)
- [After a logon, a FIX session's own live order got OrdStatus 8](own-live-order-called-rejected.md)
- [Requests with Parties were called invalid after a failover](parties-rejected-after-failover.md)
- [A FIX session with the dictionary of 0.2.0 missed a halt](released-dictionary-misses-halt.md)
- [A drop copy with the dictionary of 0.2.0 lost fills](released-drop-copy-loses-fills.md)
- [A limit of the load generator: a FIX overload leaves rows unresolved](fix-load-leaves-rows-unresolved.md)
- [A connection that came as the FIX port closed stopped a simulated gateway](connection-at-closing-fix-port.md)
- [A FIX replace that came before its shard's failed IDs were read broke its chain](late-shard-breaks-fix-chain.md)

## Where a session's reports start

- [A new drop copy lost the fills of a shard that was out of reach](drop-copy-first-logon.md)
- [A drop copy that was away missed a shard's first fills](drop-copy-misses-new-shard.md)
- [A session with no cursor missed the fills from before its gateway first heard the shard](first-logon-loses-fills.md)
- [A FIX session's first logon during a cut read the whole history](first-logon-replays-history.md) †
- [A FIX engine that answered a TestRequest behind a gap lost reports](fix-false-receipt.md)
- [A FIX session with a backlog was logged out at every logon](fix-replay-logs-out-for-ever.md)
- [After a reset, some unanswered FIX requests were not asked for again](fix-reset-skips-requests.md)
- [Under 512 MB of disk, no FIX session could log on](full-disk-shuts-fix-out.md)
- [A session that lost fills in a resume was not told](history-changed-not-told.md)
- [A logon's first heartbeat passed the reports that it covered](heartbeat-passes-held-reports.md)
- [After a cut, the libraries had a firm undo orders that still rested](voided-ack-is-live.md)
- [A FIX session was never told of a second shard's cut](fix-second-cut-never-told.md)
- [A restore past an earlier cut left a FIX session a gap](fix-gap-after-lost-era.md)
- [`recover` gave up after it had taken effect](recover-gives-up-after-effect.md)
- [A repeated FIX News voided fills that stood](fix-news-voids-twice.md)
- [A made-up cursor hid reports](known-08-made-up-cursor.md)
- [Giving a firm account 2147483647 hid every session's marks](last-account-loses-fix-marks.md)
- [A library that logged on again before it had heard a shard lost that shard's fills](library-move-loses-unheard-shard.md) †
- [Some of 400 numbered names could not log on in West](name-cannot-log-on-far-away.md)
- [A listing gave a FIX name another session number](name-changes-number.md)
- [A new order's reports passed a long FIX replay](new-order-passes-fix-replay.md)
- [The repeat of another session's action passed older FIX reports](others-repeat-passes-fix-reports.md)
- [Other ends of a FIX connection kept a receipt that had been taken back](other-logouts-keep-false-receipt.md) †
- [A cancel passed the replay, and the firm held its order for live](replay-revives-cancelled-order.md)
- [The Logout for too many ResendRequests did not wait for a false receipt to be taken back](resend-flood-logout-keeps-false-receipt.md) †
- [A restart from cursors that lacked a shard missed its reports](saved-cursors-lack-a-shard.md)
- [An interrupted ReplayAll lost the rest of its reports](replay-all-interrupted.md)
- [A wrong clock made the libraries drop fills](fast-clock-loses-fills.md)
- [After a second logon, a new fill waited behind the session's whole history](second-logon-delays-fills.md)
- [At a cut-off gateway, "from now" meant from the start of the cut](cut-off-gateway-starts-early.md)
- [A session numbered from 64,001 lost its orders though it was back in time](high-session-loses-grace.md)
- ["From now" included reports from before the logon](from-now-trails.md)
- [A session with no cursor could be given one from before its logon](shared-start-gives-early-cursor.md) †
- [After a heal, a crowd's searches for their starts held a gateway up for 10 s](start-searches-hold-cancels.md) †
- [A fill that was rejected with a long Text never came again](long-reject-loses-fill.md)
- [The first requests of a new series of FIX numbers were never asked for](new-numbers-hide-first-requests.md)
- [A FIX receipt confirmed a question that had no answer yet](receipt-confirms-unanswered-question.md)

## Deadlines and late answers

- [The Java library stayed with a stalled gateway that owed it a mass cancel](library-waits-on-a-mass-cancel.md)
- [A cancel that came with a WebSocket's logon was answered after over 2 s](cancel-with-logon-answered-late.md)
- [A WebSocket that came back in time at an idle gateway had its orders cancelled](cold-logon-loses-grace.md)
- [An idle port rejected what a busy one took](cold-port-rejects.md)
- [A collection stopped a whole gateway for 600 ms](collector-stalls-gateway.md)
- [A cancel that had waited through a pause was given up too soon](pause-counted-twice.md)
- [A reduce that was already past its deadline could be sequenced](expired-reduce-is-sequenced.md)
- [On a link whose first trips were slow, an order could pass its deadline](first-trip-inflates-deadlines.md)
- [A cancel that had waited for a primary was rejected as overload](held-cancel-called-overload.md)
- [An HTTP cancel that had waited was answered after more than 2 s](http-waits-were-not-counted.md)
- [A FIX order could enter the market seconds late](known-26-late-order.md)
- [A resubmission of an acked ID was rejected on a lagging backup's word](lagging-lookup-misses-acked-id.md)
- [A marked resubmission was rejected with no lookup at a takeover](marked-resubmission-dies-with-epoch.md)
- [A shed HTTP order waited 1.5 s on a frozen primary, and was called unknown](shed-order-lookup-dies-with-primary.md) †
- [A reduce lost its deadline while its connection was being shed](shed-reduce-loses-deadline.md)
- [A gateway's short pauses pushed its answers past 2 s](short-pauses-delay-answers.md)
- [An attempt on a link that had stalled was left open for over 2 s](stalled-link-answers-late.md)
- [A mass cancel that came with a WebSocket's logon was answered after 2.2 s](ws-mass-cancel-answered-late.md)
- [A FIX order stamped on a whole second could enter the market 2 s late](whole-second-order-enters-late.md)
- [A wrong BodyLength swallowed the cancels behind it](wrong-body-length-swallows-cancels.md)

## Bounds and fairness

- [At a first start, the gateways' offers of the directory saturated the sequencers](seed-offers-fill-the-sequencer.md)
- [With thousands of sessions, a gateway stopped when it first heard a shard](many-sessions-drop-links.md)
- [A session got four times its rate limit](rate-limit-for-each-interface.md)
- [A backlog of cancels kept an overload going](backlog-of-cancels-drains-slowly.md)
- [After two or three days, a spike's random IDs were rejected](aged-index-rejects-orders.md)
- [One firm's resubmissions of archived IDs shut other firms out](archived-resubmissions-block-others.md)
- [A lookup of an archived order with very many fills never ended](archived-sweep-never-answered.md)
- [A storm of cancels of ended orders queued for seconds](cancels-of-ended-orders-queue.md)
- [One firm's colliding IDs stalled a shard in all three sites](chosen-ids-stall-shard.md)
- [Cancel-on-disconnect came seconds late on large books](disconnect-late-on-large-books.md)
- [Any exception ended a gateway, and so did events with a right checksum and wrong contents](exceptions-stop-gateway.md)
- [A FIX session was logged out for the resend that the gateway had asked for](fix-resend-logged-out-for-ever.md) †
- [With a hung archive, an abandoned replay stopped every resuming session of its gateway](hung-archive-stops-recent-cursors.md)
- [A client that pipelined without a bound waited over 2 s](known-25-pipelined-answers-over-2s.md)
- [A request's waits added up to over 2 s](waits-added-up.md)
- [Open: a cancel waits for what is ahead of it in its own socket](known-29-cancels-not-always-first.md)
- [Resending a large sweep threw its session off, and held up other firms](large-repeat-wedges-session.md)
- [A second logon of a session from 64,001 to 65,000 ended the gateway](logon-crashes-gateway.md)
- [One cancel of an often reserved, archived ID shut its session out](often-reserved-id-hangs-session.md)
- [One firm could take all sessions, or all of a book's waiting places, or flood a map](one-firm-takes-every-place.md)
- [One firm's pipelined requests exhausted a gateway's heap](pipelined-headers-kill-gateway.md)
- [HTTP connections outlived their key's revocation](revoked-key-keeps-connections.md)
- [A slow reader never got to the end of a snapshot](slow-snapshot-restarts-for-ever.md)
- [A client that read steadily was dropped as not reading](steady-reader-called-too-slow.md)
- [Unfinished requests with tiny headers exhausted a gateway's heap](strangers-headers-kill-gateway.md)
- [WebSocket pings without a key froze the HTTP port](strangers-pings-freeze-port.md)
- [Over TLS, cancels that a client sent just before it left could be dropped](tls-close-drops-read-cancels.md) †
- [A cursor that needed unreadable history waited for ever, untold](unreadable-history-waits-untold.md)
- [One firm's `instruments` requests froze the HTTP port](ws-instruments-freezes-port.md)
- [A WebSocket client that read steadily was taken for silent](ws-pongs-wait-behind-stream.md)
- [One firm could take all of a shard's protections](one-firm-takes-every-protection.md)
- [One firm's mass cancels got another firm's rejected](busy-sessions-refuse-mass-cancel.md)
- [Sessions that had ended ran the engines out of heap](ended-sessions-fill-engines.md)
- [Failing fill-or-kill orders with `cancel_resting` stopped a shard](failing-fok-stalls-shard.md)
- [Far stops made an idle venue reject small market orders](far-stops-reject-small-market-orders.md) †
- [One mass quote against icebergs stopped a shard](iceberg-sweeps-stall-shard.md)
- [A thread that moved hundreds of TLS sessions answered its callers late](many-tls-sessions-answer-late.md)
- [One firm's lists of open orders got another's refused](one-firms-lists-refuse-anothers.md)
- [After many sessions had ended, a takeover stalled its shard](past-sessions-stall-takeover.md)
- [Repeats used up the rate limit](repeats-use-up-rate-limit.md)
- [After a skip, orders past the rate limit were rejected late for good](skip-leaks-rate-loans.md)
- [A replica kept a sighting for each millisecond that it had to catch up](early-sightings-have-no-limit.md) †
- [At its limit of HTTP sessions, a firm could place orders but not mass-cancel](http-session-limit-refuses-mass-cancel.md)
- [Over HTTP, an acked order's resubmission got OVERLOAD with no lookup](http-resubmission-overload-unseen.md)
- [One firm's cancels of ended orders got the other firms' orders rejected](one-firms-lookups-reject-others.md)
- [Other firms' cancels denied a quiet firm its lookups](others-cancels-deny-lookups.md)
- [An acked cancel's resubmission got OVERLOAD](resubmitted-cancel-is-not-looked-up.md)
- [A flooding session's cancels of open orders were rejected](paced-cancels-of-open-orders.md)
- [A resubmission that named a new instrument or account got OVERLOAD with no lookup](unheard-name-overload-unseen.md)

## Replication, storage and disaster recovery

- [After an upgrade, the converted index forgot some old IDs](converted-index-forgets-ids.md)
- [A copy of a checkpoint could stall, or start again for ever](checkpoint-copy-stalls.md)
- [A third replica that was far behind took sides by copying](copy-settles-a-dispute.md)
- [A second emptied replica waited for one that was still fetching](copy-waits-for-backfilling-peer.md)
- [A restart cleared a divergence alarm](divergence-forgotten.md)
- [An emptied engine didn't start while its archive hung](emptied-engine-waits-for-archive.md)
- [A `resume` that failed could take effect later](failed-resume-stays-armed.md)
- [A `resume` that reported failure had taken effect](failed-resume-takes-effect.md)
- [One misplaced checkpoint replaced a shard in all three sites](foreign-checkpoint-spreads.md)
- [A folder that its replica had left passed for the current one](former-folder-passes-for-current.md)
- [Two originals that a move had left confirmed each other's witnesses](former-folders-vouch-for-each-other.md)
- [An emptied replica kept fetching from a peer whose archive hung](hung-archive-slows-backfill.md)
- [A backup whose disk had hung looked well everywhere](hung-backup-disk-looks-well.md)
- [A peer that had rebooted voided another's witness](ignorant-peer-voids-witness.md)
- [Queries' rounds buried a vote on a narrow link](rounds-bury-a-vote.md)
- [A late link from an earlier life voided a good witness](late-link-voids-witness.md)
- [An outdated keeper sealed a pledge that a former holder still had](outdated-keeper-seals-a-pledge.md)
- [An old copy of a folder passed for the current one](known-01-old-copy.md)
- [Damage in a journal's last second passed for a torn write](known-02-last-second.md)
- [When every disk was slow, a change of primary waited for sync after sync](known-13-slow-syncs-stop-acks.md)
- [On two slow cores, the demo missed its time limits](demo-on-two-slow-cores.md)
- [A shard that was far past its capacity changed primary with no fault](known-15-cold-venue-takeovers.md)
- [With a lowered memory budget, an engine could not start on its own folder](known-16-lowered-budget.md)
- [With the standby far behind, a takeover needed over 2 s](known-27-standby-far-behind.md)
- [A shard moved to a replica that was rebuilding its ID index](leads-while-index-is-rebuilt.md)
- [A lost archive that nobody read had no note](lost-archive-has-no-note.md)
- [A history that had lost its end took one peer's word for it](lost-history-end-trusts-one-peer.md)
- [A shard whose folder was gone everywhere began again at 1](lost-shard-begins-again.md)
- [A replica that took part in a `resume` was called left out](lost-state-after-resume.md)
- [A matcher waited for ever behind a damaged segment](matcher-stalls-behind-damage.md)
- [The manual promised that no backup's end is in doubt](older-backup-end-in-doubt.md)
- [Of two replicas that differed, the slower one could forget it](one-of-two-forgets-dispute.md)
- [A restart forgot an absent replica's capacity](restart-forgets-absent-capacity.md)
- [After a restore, a sound cursor at the backup's end was refused](restore-refuses-sound-cursor.md) †
- [After a `resume`, a cursor was refused for a report that the new era gave it](kept-end-refuses-own-reader.md) †
- [A restore or `resume` without `eras/` repeated an era](restore-repeats-an-era.md)
- [A second `resume` could begin no new era](resume-keeps-old-era.md) †
- [After a `resume` from a deposed primary's journal, a void cursor passed](resume-revives-deposed-tail.md)
- [Raising `takeover_timeout_ms` by a rolling restart made gateways reject most orders](rolling-timeout.md)
- [In the simulator, a long timeline closed a peer link again and again](sightings-outgrow-peer-link.md) †
- [A primary with a slow disk never handed over](slow-primary-keeps-shard.md)
- [A start waited for the archive if its checkpoint was older than the archived events](start-waits-for-archive.md)
- [A `moved` file in a running folder vouched for its later copies](stray-moved-vouches-for-copies.md)
- [A replay beside a hung archive raised a false divergence alarm](unread-block-raises-alarm.md) †
- [A wrong block of events could pass from one replica to another](wrong-history-spreads.md)
- [An engine with a capital letter in its name couldn't be backed up](capital-name-stops-backup.md)
- [A replica that was restored from a chain never finished its index](chain-keeps-lost-index.md)
- [Converting the index of 0.2.0 took more disk than the upgrade asks for](conversion-needs-more-disk.md)
- [A damaged slice of the index was never repaired](damaged-slice-never-repaired.md)
- [`resume` and `recover` said "no effect", but had begun an era](failed-override-begins-era.md)
- [`upgrade --finish` went ahead past a frozen gateway of the old release](finish-passes-running-gateway.md)
- [After an alarm, a gateway still gave out the diverged replica's events](gateway-keeps-diverged-events.md)
- [With a device for the journal, a hung data disk looked well](hung-data-disk-hidden-by-log-device.md)
- [An increment saved a damaged file, and said that it was verified](increment-saves-damage.md)
- [Setting `journal` to the log's own folder deleted the commit log](journal-setting-deletes-commit-log.md)
- [The journal was trimmed on the word of a checkpoint that nobody had loaded](journal-trimmed-on-unloaded-checkpoint.md)
- [An engine could not start on a newly mounted disk, and didn't say why](mounted-disk-belongs-to-root.md)
- [The idle probe made a new engine pass for a used one](probe-halts-new-venue.md) †
- [One failed read of the archive raised a divergence alarm](repaired-block-raises-alarm.md)
- [A restore refused a disk that was mounted as the manual says](restore-refuses-mounted-disk.md)
- [A restored venue made second orders, because its index was a lost history's](restored-index-of-lost-history.md)
- [`--verify-only` passed a chain whose base had lost its files](verify-only-passes-lost-files.md)
- [West's dead device for the journal looked well until West was needed](west-dead-log-device-looks-well.md)
- [`resume` said "no effect" of an override that had used up an era](withdrawn-override-uses-era.md)
- [A replica that was healing said "halted", and advised `resume`](healing-replica-advises-resume.md)
- [A restored folder often lacked the index's ranges](restore-lacks-ranges.md)
- [A slice that bad memory made wrong was copied to a peer](wrong-index-slice-spreads.md)
- [A shard began again though its commit logs survived](log-on-device-unseen.md)
- [A gateway asked only its own site's stuck replica for older events](gateway-stays-with-hung-disk.md)
- [A takeover made the journal's tools call a sound folder damaged](takeover-makes-backup-cry-damage.md)
- [An export took an end that a takeover had replaced for final](export-reads-deposed-tail.md)
- [Open: a new disk that starts on a backup from before a `resume` raises an alarm](backup-from-before-resume-raises-alarm.md)
- [The journal's tools missed a kept log on the journal's device](tools-miss-kept-log-on-device.md) †
- [`upgrade --finish` refused a gateway that had just started](finish-refuses-starting-gateway.md)
- [`halyard up` returned while its gateways were losing their links](up-returns-before-gateways-settle.md)
- [A start on an older folder wrote over the latest one's last entries](older-copy-overwrites-log.md)
- [A shard that `resume` began again empty ran at level 6](resumed-shard-falls-to-level-6.md)
- [A wrong claim on the log kept a shard halted after its folders returned](former-folder-takes-claim.md) †
- [A backup called a replaced end of the journal final](backup-calls-replaced-end-final.md)
- [A checkpoint's copy never ended on a slow link](checkpoint-copy-never-ends.md)
- [A gateway's stall of a second voided the pledge that it kept](gateway-stall-voids-pledge.md)
- [A lagging site's gateways took the bandwidth that acks waited for](gateways-crowd-out-a-backlog.md)
- [With one site's disk hung, a reboot in another halted the shard](hung-disk-gets-no-pledge.md)
- [Open: two sound sites halt if a pledge's holder and its keeper's machine are lost together](lost-keeper-halts-two-sites.md)
- [A site was lost while West was behind on a slow link, and trading never resumed](narrow-link-never-catches-up.md)
- [No primary lasted over a long or lossy link](no-primary-over-a-long-link.md)
- [The steps for a recovery didn't say that it can undo the end of a day](recovery-steps-omit-end-of-day.md)
- [A shard was handed to a replica whose data disk was slow](slow-data-disk-gets-shard-back.md)
- [West was lost while South was behind on a slow link, and South threw away what it was sent](slow-near-link-discards-backlog.md)
- [A `resume` from a stale venue file accepted a former tenant](stale-file-resumes-with-former-tenant.md)
- [A keeper's namesake freed a pledge that the keeper could still seal](two-keepers-lose-acks.md)
- [After `site replace`, the old site's shards couldn't be handed over, halted or seen](replace-blocks-handover.md)
- [`site replace` put out a replica that its shard needed](replacement-puts-out-needed-replica.md)
- [An engine that was seeded from another site's backup couldn't be verified or backed up](seeded-engine-cannot-back-up.md)
- [In an upgrade, a restarted gateway of 0.5.0 can't free a new engine's pledge](old-keeper-strands-new-engine.md)
- [An engine healed by a seal that its namesake had since broken](old-seal-heals-namesake.md)
- [After a shutdown site by site, a reboot and one new disk, a shard halts](reboot-and-new-disk-halts-three-sites.md)
- [A frozen engine could heal from a former holder, after its namesake had met a new tenant](recall-takes-back-no-seal.md)
- [A replica could take 3.8 s to replace a dead link, just after a cut](held-dial-passes-for-long-link.md)
- [A refused replace put another connection's order under cancel-on-disconnect](refused-replace-ties-order.md)
- [Heartbeats piled up on a slow link, and votes waited behind them](heartbeats-pile-up-on-slow-link.md)
- [A primary gave up its only backup after two lost packets on a long link](only-backup-given-up-on-long-link.md)

## Offline tools that judge whether a folder is current

- [`verify` called a backfilling replica damaged](backfill-called-damaged.md)
- [A peer's unfinished backfill stopped `journal` on a whole folder](backfilling-peer-blocks-export.md)
- [On a slow disk, a backup succeeded without all that was acked](backup-lacks-acked-on-slow-disk.md)
- [`backup` and `verify` passed a folder that lacked a shard](backup-lacks-shard.md)
- [`journal book --sequence` printed a book that the venue had given up](book-sequence-ignores-alarm.md)
- [`journal` took two old file copies for whole folders](copied-folders-vouch.md) †
- [`journal` read a disputed folder as a sound one](disputed-folder-exports.md)
- [`journal trades` exported a diverged replica's wrong trade](diverged-folder-exports.md)
- [`journal` took a folder for current on too little evidence](incomplete-folders-vouch.md)
- [A lagging replica that was alone in reach passed as current](lagging-west-passes-as-current.md)
- [After a lossy `resume`, no command showed the last acked trade](last-acked-trade.md)
- [Beside a running engine, `journal` could stop among the fills of one order](read-ends-mid-sweep.md)
- [Recalled blocks hid a missing archived file from `verify`](recalled-blocks-hide-missing-archive.md)
- [A backup that was kept under `data/` was judged as a live folder](stored-backup-taken-for-live.md) †
- [`trades --to` on a stale folder omitted trades of its period](trades-to-omits-after-takeover.md)

## Tests, and leads that were refuted

- [Three long checks had gone stale](long-checks-went-stale.md)
- [The simulator took a quote's second ack for an overtaking](second-ack-of-a-quote-overtakes.md)
- [The audit forgave refused handovers, and any reject of a bad FIX request](audit-was-eased.md)
- [`check` passed answers that were up to 0.5 s late](check-allows-late-answers.md)
- [`check` passed a record with nothing in it](empty-record-passes-check.md)
- [`check` missed that a market order had begun a call](check-misses-market-orders-call.md)
- [Seven fixes had no test](fixes-had-no-test.md)
- [Not reproduced: a crash in an emptied replica's jump stalls for 0.5 s](known-14-crash-in-jump.md)
- [`LateFixCancelsTest` failed on a slow host, with its bug absent](late-cancels-test-timed-the-compiler.md)
- [Three checks missed what they were meant to find](later-tests-were-eased.md)
- [The archive's least cap had been raised to pass a scenario](least-archive-cap.md)
- [Refuted: a voter misjudged where a proposer's journal had ended](proposal-misjudges-start-record.md)
- [An invalid FIX order can get IN_DOUBT when it is asked for again (not a bug)](refused-order-turns-in-doubt.md)
- [A gateway never forgets that a FIX session asked too late (refuted)](refuted-late-askers-never-cleared.md)
- [Refuted: other stale names after a lossy resume](refuted-names-after-resume.md)
- [Refuted: `resume` without `eras/` notes no era](resume-without-record-notes-era.md)
- [A test's port could be taken before it listened](tests-race-for-ports.md)
- [Two tests were eased without a review](tests-were-eased.md)
- [No test showed that a witness vouches only once its replica has recovered](witness-rule-lost-its-test.md)
- [The audit's FIX replay fought its own trader for the session](audit-replay-fights-its-original.md)

## Outside clients and tools

- [Gateways' certificates lasted longer than Apple's clients allow](certificates-outlast-apples-limit.md)
- [The Java client that OpenAPI Generator made did not compile](generated-java-client-fails-to-compile.md)
- [An HTTP client that shut its sending side got no answer](half-close-loses-answer.md)
- [The HTTP servers broke smaller rules of RFC 9110 and RFC 9112](http-rules-were-not-kept.md)
- [A command that rewrote the venue file dropped its ACL](key-command-drops-acl.md)
- [The launcher failed without saying why, and a cut build could spoil the next](launcher-fails-obscurely.md)
- [A stock Philadelphia threw at its first retryable reject](long-text-stops-philadelphia.md)
- [QuickFIX/J couldn't log on over TLS 1.3](quickfixj-cannot-log-on-over-tls.md)
- [`/readyz` said 200 to HAProxy's default check at a gateway that was cut off](readyz-ok-to-options.md)
- [A cut-off FIX gateway said "use another" before it closed its port](fix-logout-before-port-closes.md)
- [On the JDK's TLS, OpenSSL's clients could not use TLS 1.2](tls12-fails-on-jdk-tls.md) †
- [JSON and FIX clients of 0.2.0 got codes that they didn't know](new-codes-reach-released-clients.md)
- [A client of 0.2.0 had no sign of a bust](bust-untold-to-released-clients.md)
- [A bust could undo the neighbouring trade](bust-counts-fills-from-one.md)
- [Python called a recovering venue overloaded](python-hides-recovering.md) †
- [The example market maker ignored busts](example-maker-ignores-busts.md)
- [The loader gave its key to the host's HTTP proxy](loader-gives-key-to-proxy.md)
- [The loader held back freezing, and failed in ordinary databases](loader-stops-freezing.md)
- [A database's DateStyle stopped the loader at a cut](loader-stuck-at-cut-by-datestyle.md)
- [A flow's IDs that were saved with an exponent were misread in silence](match-misses-cancels-of-long-ids.md)
- [The Java client couldn't connect where Netty may not use Unsafe](no-unsafe-stops-java-client.md)
- [After a restore, the loader forgot where it had started](older-backup-moves-loaders-start.md)
- [A stored order kept a limit that a replace had lifted](orders-keep-lifted-limit.md)
- [Behind a pooler, two loaders stored fills twice](pooled-loaders-double-positions.md)
- [A database that stalled for 10 s ended the loader](stalled-database-ends-loader.md)
- [Fills that stood were listed as void](standing-fills-listed-as-void.md)

## Auctions and prices

- [A FIX order for the close sold in a circuit breaker's auction](at-the-close-trades-at-once.md)
- [After `recover`, an auction uncrossed before `--open`](auction-trades-before-open.md)
- [A busted trade's price became the official close](busted-price-becomes-official-close.md)
- [With one shard down, `auction call --all` started no auction](closing-call-stops-at-down-shard.md)
- [An order for the closing auction filled in the next opening](closing-order-fills-next-morning.md)
- [After one delisting, every `auction uncross --all` failed](delisted-call-fails-every-uncross.md)
- [The console called delisted instruments halted, and they hid real halts](delisted-shown-as-halted.md)
- [An instrument that was halted over the close shut itself the next morning](halt-over-close-shuts-next-day.md)
- [An auction's indicative notice gave away an iceberg's hidden size](indicative-price-shows-hidden-quantity.md)
- [After an upgrade, one new listing made `open --all` open nothing](open-all-opens-nothing.md)
- [Listing a delisted symbol reported success](relisting-says-listed.md)
- [Running a failed closing call again closed the market the next morning](rerun-close-shuts-next-day.md)
- [A takeover during `auction uncross` traded through the circuit breaker](takeover-uncrosses-twice.md)
- [The upgrade from 0.2.0 forgot every last price](upgrade-forgets-last-price.md)
- [Auction commands changed an instrument that only the operator's file had](auction-changes-unlisted.md)
- [`journal controls` listed a closing price that was never set](controls-list-unmade-closing-price.md)

## Clocks

- [Clocks that were briefly behind ended every call and timed freeze](brief-setback-ends-calls.md) †
- [A corrected clock left calls, freezes and protections wrong](clock-error-outlasts-its-fix.md)
- [A primary's fast clock cancelled dated orders](fast-clock-expires-orders.md)
- [One trade under a fast clock swallowed all later candles](fast-clock-freezes-candles.md)
- [On a quiet shard, a freeze seemed never to end](freeze-reads-as-endless.md)
- [A site's fast clock made a library of 0.2.0 drop fills](logon-time-ahead-of-stamps.md) †
- [After a stall, a primary sequenced orders past their deadline](paused-primary-passes-deadline.md)
- [A quiet shard kept a corrected clock's error](quiet-shard-keeps-wrong-time.md)
- [After a restart, one slow clock became the shard's time](slow-clock-wins-after-restart.md) †
- [After a restart, one fast clock won when a link closed](lone-primary-believes-own-clock.md) †
- [After a restart, a stamp that had been corrected seconded one fast clock](corrected-stamp-seconds-fast-clock.md) †
- [A gateway with a slow clock called a live dated order invalid](slow-gateway-denies-dated-order.md)
- [Setting two slow clocks right ended calls and timed freezes early](corrected-setback-ends-calls.md)
- [A library of 0.2.0 could drop the fills of a shard whose clock its gateway had never heard](released-library-cuts-by-unheard-clock.md)
- [Clocks that were briefly a little ahead prolonged calls and freezes](small-clock-error-prolongs-calls.md) †
- [After two fast clocks were set right, a session's only program was stopped](corrected-clock-stops-later-program.md) †
- [A shard misdated what it couldn't hear while two sites' clocks were set](clock-set-while-unheard.md) †
- [After fast clocks were set right, a replaced FIX connection could confirm fills](future-logon-hides-takeover.md) †
- [A status that was held up could make one slow clock the shard's](late-status-seconds-slow-clock.md) †
- [The upgrade from 0.4.0 brought back a freeze that had ended](upgrade-revives-ended-freeze.md)

## Feeds and streams

- [A large burst cost a steady viewer the trades that followed it](burst-costs-steady-viewer-trades.md) †
- [A steady viewer of many instruments lost trades after a catch-up](steady-viewer-of-many-loses-trades.md) †
- [A feed "from now" had actions that were acked before it](feed-from-now-starts-early.md)
- [A new stream held the book back for a whole interval](first-depth-waits-a-whole-interval.md)
- [A chained feed node waited for ever on a node that reached no engine](follower-waits-for-cut-off-feed-node.md)
- [One large sweep stopped pages of fills for good](large-sweep-stops-fill-pages.md)
- [The clearing loader couldn't resume in a database of the C locale](loader-cannot-resume-in-c-locale.md)
- [A dead machine's clearing loader kept its lock for two hours](lost-loader-keeps-its-lock.md)
- [A standby clearing loader held back VACUUM in its whole database](waiting-loader-stops-vacuum.md)
- [A quiet market ran a feed node out of heap](quiet-market-fills-feed-heap.md)
- [A slow but steady clearing reader was closed as too slow](steady-clearing-reader-closed.md)
- [The trades stream dropped every trade of a large uncross](trades-stream-drops-large-uncross.md)
- [A short link fault cost a steady viewer most of its trades](trades-stream-gap-after-link-fault.md)
- [After a skip, a steady viewer's trades had a gap](trades-stream-gap-after-skip.md)
- [After an order with over 100 fills, the trades stream started empty](trades-stream-starts-empty.md)
- [A quiet stream came seconds late through ordinary HTTP clients](unchunked-stream-comes-late.md)
- [Every primary dropped every feed node's link, many times a second](primaries-drop-every-feed-node.md) †
- [A snapshot showed a call's phase before the feed did](snapshot-ahead-of-feed-phase.md)
- [The console showed a cut-off site's old book as live](console-shows-old-book-as-live.md)
- [A stream of trades lacked 200 after a reconnect, and showed no gap](reconnected-viewer-sees-no-gap.md)

## Busts and cuts

- [After a FIX logon, a bust had AvgPx 0 and no Price](bust-after-logon-loses-avgpx.md)
- [A clearing trade and its bust named different sessions](bust-names-another-session.md)
- [A library that heard a fill through its replace was never told of the bust](bust-skips-replacing-session.md)
- [A bust while a FIX session was away was subtracted twice](bust-while-away-counts-twice.md)
- [Busts emptied the list of the latest trades](busts-empty-latest-trades.md)
- [A waiting clearing reader was told to give up, and not told the cut](clearing-cut-ends-in-bad-cursor.md)
- [The manual said that FIX replays a cut shard from its start](cut-shard-not-replayed-from-start.md)
- [A cut that 0.2.0 made was in no News and no list](earlier-cut-is-never-told.md)
- [The trade export counted a bust as a trade](export-counts-bust-as-trade.md)
- [A full gateway forgot a taker between its fills](full-gateway-forgets-taker.md)
- [A FIX bust told of its order's future](live-bust-tells-the-future.md)
- [A firm's own refused reduce passed the manual's test for a bust](own-reduce-looks-like-bust.md)
- [A FIX session without ExactCodes wasn't told where history was cut](plain-fix-session-loses-bust-and-cut.md) †
- [A FIX session that replaced another's order got the fill, but not its bust](replacer-never-hears-bust.md)
- [ReplayAll sent a bust's restatement under a new ExecID](replay-all-revives-busted-order.md)
- [`journal trace` left out a bust that came over 10 s after the order had ended](trace-omits-bust.md)
- [A FIX bust had no OrderQty for an order that decrements had ended](bust-after-decrement-lacks-quantity.md)
- [`upgrade --finish` made a busted trade's price the last price](finish-revives-busted-price.md) †
- [The ticker kept an official price that a bust had withdrawn](ticker-keeps-busted-official-price.md)
- [After a sweep of 100 fills was busted, the ticker had no last price](busted-sweep-empties-ticker.md)
- [An `upgrade --finish` that was stopped could leave a busted price for good](stopped-finish-keeps-busted-price.md)
- [On a withdrawn account, drop copies and pages of fills could part a fill from its bust](withdrawn-account-hides-bust.md) †
- [A session was never told of the bust of a fill that 0.4.0 withheld](bust-of-withheld-fill-untold.md)

## Quotes and terms

- [A FIX replace that repeated the reported ExpireTime was invalid](echoed-expiry-makes-replace-invalid.md)
- [A FIX status request called a live quote rejected](fix-status-rejects-live-quote.md)
- [A quote's bid traded although its offer was refused](half-refused-quote-trades.md)
- [A gateway that rejoined cancelled fresh quotes for an old trip](late-gateway-pulls-fresh-quotes.md)
- [A stop that was replaced by a limit order stayed a stop](limit-replace-stays-a-stop.md)
- [Over HTTP, an open order with no limit had the price 0.00](market-stop-has-price-zero.md)
- [A mass cancel took a quote that was sent after it](mass-cancel-takes-later-quote.md)
- [A QuoteCancel with its quote's ID was acknowledged as cancelled](quote-cancel-says-cancelled.md)
- [A FIX replace's self-trade mode was ignored](replace-ignores-self-trade-mode.md)
- [A quote with a reserved ID called the standing sides cancelled, and they stayed](reserved-quote-acked-as-cancelled.md)
- [A session wasn't told when another's quote shrank its side](shrunk-quote-untold-to-owner.md)
- [QuickFIX for C++ with the stock dictionary rejects a mass quote's acknowledgement](stock-dictionary-rejects-quote-ack.md)
- [A FIX session wasn't told when another's quote replaced its own](fix-untold-of-anothers-requote.md)
- [The index of quotes lay outside the engine's memory budget](quote-index-outside-budget.md)

## Risk limits and protections

- [After an upgrade, a first limit gave a flat account a position](finish-invents-position.md) †
- [A risk query said that an account of a blocked firm was not blocked](firm-block-missing-from-risk.md)
- [A first risk limit ignored the position of the day](first-limit-ignores-position.md)
- [A large firm with any risk limit had its plain orders refused](many-positions-refuse-plain-orders.md)
- [An order that tripped many protections stalled every shard](mass-trip-stalls-every-shard.md)
- [A shard that was down for over 5 s kept a tripped account's quotes](trip-forgotten-while-shard-is-down.md)
- [Trips made a shard forget a firm's changes](trips-revive-old-unblock.md)
- [A trip that no gateway saw left the quotes on other shards](unseen-trip-leaves-quotes.md)
- [A very late copy of a risk change undid a later one](very-late-risk-change.md)
- [A risk change that was called invalid held on some shards](invalid-risk-change-partly-holds.md)
- [A protection with a window of 0 was accepted, and never tripped](zero-window-never-protects.md)
- [A quote that was on its way when protection tripped entered the account's other books](quote-enters-after-trip.md)
- [A trip that reached a shard late cancelled a quote from after the unfreeze](late-trip-takes-fresh-quote.md)
- [An uncross by name that tripped a protection could make replicas diverge](uncross-fences-at-stale-position.md) †
- [An engine's heap had no room set aside for trips and fences](trips-outside-heap-budget.md)
- [A firm's `block` got no answer while the ID index was rebuilt](block-waits-for-index.md)
- [`journal controls` listed a pull of quotes that never happened](controls-list-ignored-trip.md)
- [A firm's limit of `none` on one account made the operator's limit skip its recount](limit-of-none-skips-recount.md) †

## The libraries' restarts and order

- [In a `ClientGroup`, a risk block waited up to a second](group-holds-back-block.md)
- [After a kept quote and a restart, the Java client swallowed fills](kept-quote-swallows-fills.md)
- [The steps after a cut left a lost bust applied](lost-bust-stays-applied.md)
- [A restart after a cut voided live orders of the new era](new-era-order-called-void.md)
- [A Python call returned its ack although its save had failed](python-ack-without-save.md) †
- [The Python client never ran an `async def` listener, and saved cursors past its fills](async-listener-loses-fills.md)
- [A lost listing stopped a Python client's whole feed](python-feed-stops-after-lost-listing.md)
- [Later calls passed a Python order for a new symbol](python-new-symbol-reorders.md)
- [A Python quote passed an order in doubt](python-quote-passes-resend.md)
- [After a cut, a Python program couldn't tell which quotes were void](python-quotes-cannot-be-undone.md)
- [The Python client shuffled the orders that it resent](python-resends-shuffled.md)
- [The restart recipe lost fills until a program had had its first](restart-before-first-fill.md)
- [A restarted program wasn't told that its acks were lost](restart-hides-lost-acks.md)
- [The restart recipe missed a bust, or applied it twice](restart-recipe-mishandles-busts.md)
- [With `onSave`, a resubmission with many fills never ended](saved-resubmit-never-ends.md) †
- [A program that saved each fill lost its orders after a large sweep](saving-fills-loses-orders.md)
- [One session's takeover ended its whole `ClientGroup`](takeover-kills-whole-group.md)
- [Python's resends for a new symbol went out of order](python-new-symbol-resends-out-of-order.md)
- [After a restart, a library stayed where its earlier orders were out of reach](restart-forgets-stakes.md)
- [The Java library resent a cancel behind the orders that had followed it](java-resends-cancel-last.md) †
- [An order that another session had cancelled kept a library from its open one](cancel-elsewhere-leaves-stake.md) †
- [The Java library resent a mass cancel behind the orders that had followed it](java-resends-mass-cancel-last.md) †
- [A library called its own resend of a risk change or mass cancel a repeat](own-resend-called-repeat.md)
- [The Java client said "not sequenced" of an order that had traded](java-calls-sequenced-order-lost.md)
- [A Java mass cancel of some accounts went to all of them](mass-cancel-drops-its-range.md)
- [A Python risk change could undo a later one](python-risk-change-sent-late.md)
- [The Python client saved after a feed's listener had raised](python-saves-after-feed-listener-fails.md)
- [A Python cancel ended another order that had been given a failed ID](python-named-id-matches-any-order.md)
- [A Python cancel missed an order that was resent at 50.00 for 50](python-resend-compares-spelling.md)

## Single causes

- [The Java client could move from gateway to gateway for ever](java-moves-before-its-start.md)
- [Before Java 17.0.14, nothing was archived to a configured folder](archive-fails-on-older-java-17.md)
- [The console called a sound link down](console-calls-unknown-link-down.md)
- [The console denied an instrument that had just been listed](console-denies-new-instrument.md)
- [A frozen book looked live for 12 s](console-frozen-book-looks-live.md)
- [The halt of the picked instrument could be hidden](console-hides-picked-halt.md)
- [The console showed no halts when it could not learn them](console-hides-unknown-halts.md)
- [Engines in containers deleted each other's witnesses](containers-delete-each-others-witness.md)
- [One cut link cancelled a connected client's orders before it moved](cut-cancels-before-java-moves.md)
- [The command that a failed `end-of-day` printed lacked the venue](end-of-day-retry-lacks-venue.md)
- [Two engines on one host each took half of its memory](engines-of-one-host-each-take-half.md)
- [A new epoch gave BOOK_FULL to a firm that was well under its share](false-book-full-in-new-epoch.md)
- [Feed cursors saved in `onSnapshot` covered symbols that had not been heard](feed-cursors-cover-unheard-snapshots.md)
- [The documented restart crashed or hung if a fill was missed](fills-before-connect-returns.md)
- [`firm block ACME` blocked `acme`](firm-block-wrong-case.md)
- [The manual's first rule dropped every status report but the first](fix-status-reports-share-execid.md)
- [With one shard down, `halt --all` halted nothing](halt-all-halts-nothing.md)
- [From era 1000 on, `journal` refused the marks that it printed](high-era-breaks-marks.md)
- [After a move to a gateway that had just died, the Java client dialled no other for seconds](java-move-waits-on-dead-gateway.md)
- [Revoking a firm's old key dropped an HTTP mass cancel that was sent with its new one](key-rotation-hangs-mass-cancel.md)
- [A feed snapshot could lack an acked order](known-09-stale-snapshot.md)
- [With no gateway, a cancel was held for 1.9 s](known-28-cancel-held-without-gateway.md)
- [A limit: a site's loss rejects its own clients' actions on shards whose primary lived](known-30-site-loss-rejects-elsewhere.md)
- [A valid price written `1e+26` was refused](large-exponent-refused.md)
- [Limits that one shard refused were applied by the others](limits-half-applied.md) †
- [Two overlapping `instrument limits` lifted each other's limit](limits-undo-each-other.md)
- [Commands exited with 0 when their output could not be written](lost-output-exits-with-0.md)
- [A band set by 0.1.0 didn't bound trades until an operator renewed it](old-band-bounds-no-trade.md)
- [Nodes of different releases linked, and misread each other](old-gateway-misread.md)
- [After a FIX reset, a reject could go out with the old numbers](old-numbers-after-reset.md)
- [In a one-way cut a gateway said `reachable` for 1.2 s](one-way-cut-cancels-connected-session.md)
- [Closing and opening the venue reopened a halted instrument](open-all-reopens-halted.md)
- [After a hiccup of its own, a client stayed with a gateway that did not hear it](python-hiccup-keeps-deaf-gateway.md)
- [The Python client needed 2 s for each gateway of a silent site](python-slow-to-leave-silent-site.md)
- [A large snapshot made the venue cancel a Python client's orders](python-snapshot-cancels-own-orders.md)
- [The Python client took a long message for silence](python-takes-slow-message-for-silence.md)
- [Open queries made the Java client reject a mass cancel](queries-block-mass-cancel.md)
- [A refused subscription stopped the whole client](refused-feed-stops-client.md)
- [A sweep of one session ended while its orders still rested](session-sweep-skips-orders.md) †
- [Two engines with many shards no longer started on a small host](shared-host-refuses-to-start.md) †
- [During a call, clients were told that the instrument was open](call-told-as-open.md)
- [One name that did not resolve held up every dial](slow-lookup-holds-every-dial.md)
- [A client that was behind with its reading gave orders deadlines that had passed](stale-heartbeats-shorten-deadlines.md)
- [A log that nothing read blocked a node's threads](stalled-log-blocks-node.md)
- [Under the shipped unit, an engine with the documented archive could not start](unit-makes-archive-read-only.md)
- [A starting node deleted whatever a link in the temporary folder led to](warm-up-deletes-through-links.md)
- [`load --via websocket --record` crashed once an operator had listed an instrument](websocket-load-crashes-on-listing.md)
- [Each FIX load had 32 to 64 disconnects](fix-load-leaves-west.md)
- [A WebSocket cancel with `deadline_ns` was called invalid](ws-cancel-with-deadline-refused.md)
- [A scenario met a target on a stretch in which nothing was sent](empty-window-meets-target.md)
- [The feed would have shown parked stops and reserves](feed-shows-hidden-orders.md)
- [The console showed two primaries, and didn't fit a phone](console-shows-two-primaries.md)
- [A gateway refused every Python logon with a session](wants-generation-refused.md)
- [A reloaded console didn't show a gateway that was added](console-never-shows-added-gateway.md)
- [`journal controls` listed cancels that never happened](controls-list-cancels-that-never-were.md)
- [A lookup's exception would stop one primary after another](failed-lookup-stops-engine.md)
- [The nodes' JVM flags erased stack traces](flags-erase-stack-traces.md)
- [Lookups of hosts ran on a pinned thread's core](lookups-run-on-pinned-core.md)
- [One matcher's exception would stop every shard](matcher-exception-stops-venue.md)
- [An engine would take its own fault for a malformed request](own-fault-blamed-on-caller.md)
- [After reboots, reports "from now" can start before the logon](reports-start-early-after-reboots.md)
- [Open: acks once stopped for 7.5 s in a rolling upgrade](acks-stop-in-rolling-upgrade.md)
- [A starved replica's link to West kept closing](busy-replica-closes-links.md)
- [`check` trusted a quote that lost its place, and raised two false alarms](check-misjudges-among-others.md)
- [`halt --all` couldn't stop a closing auction that had begun to end](close-starves-halt-all.md)
- [A wrong replica and its copy outvoted the right one](copy-sides-with-wrong-source.md)
- [A depth showed half of an acked action](depth-shows-half-an-action.md)
- [A limit: after 333,000 elections, a shard enters the next era by itself](epochs-run-into-next-era.md)
- [Over FIX, an expired order was later called cancelled](expired-order-called-cancelled.md)
- [A hard link to the venue file kept the old text](hard-link-keeps-old-file.md)
- [In a clearing trade, an iceberg had no `reserve` as the taker](iceberg-taker-has-no-reserve.md)
- [The manual overstated which confirmed FIX reports come again](lacked-reports-stay-lost.md)
- [One lost Logon after a reset of numbers replayed the whole last connection](lost-logon-replays-yesterday.md) †
- [One worker's malformed query closed the link that all workers share](one-query-closes-shared-link.md)
- [A FIX replace's terms went unchecked if its order came just before it](replace-passes-its-terms-check.md)
- [Resubmissions kept an overload going after the load had ended](resubmissions-bury-the-venue.md)
- [A cancel is called ambiguous if an ID of its chain was reused before its lookup](reuse-wins-the-lookup.md)
- [The scrub skipped the index's ranges and seed](scrub-skips-ranges-and-seed.md)
- [Open: a shard takes no orders while no running replica can look its old IDs up](shard-waits-for-its-past.md)
- [A cancel missed its order by the ID of a replace that a new gateway had rejected](unchecked-replace-names-nothing.md)
- [With one engine down, `upgrade` said that a level in force must wait](upgrade-denies-level-in-force.md)
- [A wrong block in an archive that was away was never found](wrong-archived-block-not-found.md)
- [Two programs that used one session at once could both take an ack for their own](attempt-tags-collide.md)
- [After a dispute was settled, the right replica stayed `recovering`](dispute-outlasts-its-repair.md)
- [Once a log of failed IDs was full, its new pages couldn't be read](full-failed-id-log-unreadable.md) †
- [A cancel is called ambiguous if two sites gave its ID to two orders at once](id-of-two-orders-at-once.md)
- [One FIX session's invalid replace made another's cancel miss its order](invalid-replace-erases-a-name.md)
- [A firm on many workers could hold more unfinished input than its gateway had memory](limits-for-each-thread.md)
- [A FIX Logout dropped a failed ID that was still to be stored](logout-drops-failed-id.md)
- [After a cut of over 5 s, an HTTP cancel missed its order, or cancelled another](long-cut-splits-http-chain.md) †
- [After a clock was set back, one minute had two candles](minute-has-two-candles.md)
- [A FIX replay of a cancel from before 0.3.0 could lack OrderQty and Price](old-cancels-lack-fields.md)
- [One firm's questions about the market got another's rejected](one-firm-takes-market-questions.md)
- [A FIX replace that was rejected in an outage was never stored](outage-rejects-never-stored.md)
- [The scrub skipped the headers of events files and stubs](scrub-skips-headers.md)
- [A shard stayed halted after its folders were brought back](returned-folders-stay-halted.md)
- [The libraries sent a rejected resend behind a later one](java-resend-follows-later-one.md)
- [After a brief epoch, reports "from now" started before the logon](brief-epoch-starts-reports-early.md)
- [A Python cancel missed its order while a replace's IDs were checked](cancel-passes-id-check.md) †
- [The chain audit expected another connection to know an invalid replace](audit-expects-invalid-link.md)
- [Beside one hung archive, an old cursor is closed as unreadable](hung-archive-fails-old-cursor.md)
- [A candidate with a hung disk kept the other two from electing anybody](hung-candidate-blocks-healing.md)
- [A quiet Java session's last move was never saved](idle-move-is-never-saved.md)
- [With a client's own tags, resending an unanswered order made its chain ambiguous](own-tags-resend-is-ambiguous.md)
- [A successor that logged on at a lagging gateway never released the guard](successor-at-lagging-gateway-releases-nothing.md)
- [Open: after a broken connection at the peak, a FIX session places no orders for seconds](fix-replay-keeps-orders-out.md)
- [Over FIX, a cancel could reserve an ID that had gone to another order](flawed-orders-pass-for-resends.md)
- [Idle gateway cores filled a narrow link while an election needed it](idle-cores-crowd-out-election.md)
- [A chain that led to no order was called ambiguous after a resend](resent-stray-amendment-is-ambiguous.md)
- [A second `resume` could let a shard go on with no new era, and nobody left out](unused-override-lets-replica-recover.md)
