# FIX

FIX assumes that one acceptor remembers a session's messages and orders. A gateway remembers nothing that can't be rebuilt, and a
stock initiator has no cursors. Only the design below was built; the alternatives were rejected by argument.

## Where the cursor lives

Message numbers depend on how one gateway happened to interleave shards, rejects and heartbeats, so another site can't know them.

| option | why not |
| --- | --- |
| Replicate every message before it is sent | A round trip between sites for each report. |
| Cursors in the Logon | Needs code in the client. |
| Replay a fixed window at each logon | Silently loses the reports of a session that was away for longer. |
| Replay the whole session | Reads the shard's whole history at each logon. It remains as `ReplayAll`. |
| Make MsgSeqNum encode a time, and read it back from the Logon | 31 bits hold six days at 4,096 messages a second, and a faster session would run ahead of the clock and lose reports. |
| A new kind of journal entry | Cleanest, but a new stored format, in checkpoints too. [Release 0.3.0 took it](session-records.md). |
| A cancel of nothing, with the cursor as the ID that it names | Chosen. It is durable in two sites and idempotent, and every release can read it. |

IDs can't be overwritten, so a session's marks are numbered, and the last is found by 16 lookups at a time: about six rounds for a million marks.
A replica's miss might be stale, so the logon writes the mark again under the next number. If that number was taken, the answer
is the other mark, and the search goes on. The same write gives a new session a mark before its first order.

"No mark" means "from now" only if every shard says so. A shard may have been empty or out of reach at the first logon, or a resume may have lost its marks, so otherwise it is
replayed from its start. That risks a long replay, never a gap, and a session with no reports there [skips it](bugs/first-logon-replays-history.md). Refusing a first logon while a shard is away would stop a new session from trading on the others.

Notes have a home that nothing moves: account 2147483647, whoever owns it, and each shard's first seeded instrument. Claims are on the first shard whose *first* seed had an
instrument. The journals already held that fact, so no new entry was needed. Wherever 0.1.0 and 7131027 may have written instead is read too, but never written.

The price is one sequence number of one instrument for each mark: at most one a second for each busy session and shard. Marks go under session number 0, so
that report numbers have no gaps. `halyard check --whole-history` doesn't apply to a run over FIX, since no client sent them.

## Orders in flight

The first plan reset the message numbers at every logon. But QuickFIX/J then throws away what it sent into a dead site, and those orders never
get an answer. So a mark also holds the first unanswered MsgSeqNum, and the Logon's answer asks for the messages from there.

Sequencing them would be wrong. One of them may have had a retryable reject just before the loss, and the firm may have placed another order instead.
So they are only looked up, and the rest get a retryable reject.

A retryable reject is a BusinessMessageReject. As ExecType Rejected, one for a resubmission would tell an order manager that a live order is dead.

## What events don't say

A fill has the order's first ID but not its latest, and no running value for AvgPx. Adding them would grow every resting order for the binary
path too. The gateway follows them from the reports instead, and a mark says from where to read again to rebuild them. Without a limit, one
old order would make each logon read days of history, hence 2 million positions. Since format 6, [events describe their orders](described-orders.md) instead.

A cancel's OrigClOrdID may name a replace. Looking that ID up returns the stored ack, which has the order's first ID. FIX and the web share [that search](http.md#any-id-of-a-chain).

## The engine

Until [0.5.0](fix-cost.md), Philadelphia parsed, checked and framed messages, on the adapter's own loop. Its session layer is not used: it fills over every message in a
ResendRequest, which would lose reports, and hides the Heartbeats that are our receipts. Its parser trusts BodyLength, so it gets one measured
message at a time. QuickFIX/J, with its own threads and message store, is the test client.

## Our session layer, or an engine's

The QuickFIX project's 59 acceptance definitions showed how far the session layer was from FIX 4.4: 29 passed. So we weighed an engine's again, by its design; none was built in or timed.

| option | for | against |
| --- | --- | --- |
| QuickFIX/J's `Session` | Its own tests come from those definitions. | It needs both exact numbers from its store before it reads a Logon, so resuming in another site would still be our code, behind `MessageStore`. It ends a Logon whose number is too low, which 0.1.0's clients rely on. It brings its own threads and a map of strings for each message, and would not know how long an order waited in the socket. |
| Artio | Fast, and well kept. | It keeps numbers and messages in a local Aeron archive, so the same problem remains, with a media driver and generated codecs as well. |
| Philadelphia's | Already a dependency. | See above: it fills over every resend. |
| Keep ours | The hard part, resuming, is ours in every case. | We must keep the rules right ourselves. |

We kept ours, and 48 now pass. [docs/fix.md](../docs/fix.md#differences-from-fix-44) gives the reasons for the rest.

A default initiator doesn't say which number it expects, and ends a session whose Logon is answered with a lower one. A higher one only makes it ask for
the gap. So a mark holds a ceiling, kept ahead of the numbers in use. Holding messages at the ceiling would make it exact, but would also hold back retryable
rejects while there is no primary. Passing it costs only another logon. The replay waits for the client's ResendRequest, since a long one would push itself out of the resend buffer. If it [has done so](bugs/fix-replay-logs-out-for-ever.md), only the gap is filled.

A name needs a session number. A hash alone could give two names one stream of reports, and a table in the venue file would need the operator for each
new session. So the name is journalled like a mark, under the first free number from its hash on.
A numbered logon in that range claims its number too. At first the docs only advised against such numbers, but two SenderCompIDs that share marks
confirm each other's reports, which are then never replayed. The core makes the same claim for the other interfaces. Numbers of their own for names
would need no claim, but a session's key has no bit to spare, and the binary protocol reports the number in 16.

## An ID under the wrong symbol

A cancel with a live order's ID and another of the firm's symbols got OrdStatus 8, as FIX prescribes for an unknown order. An order manager that goes by ClOrdID
would take the order for dead. Refusing it unsequenced would break firms that use one ID under several symbols, whose cancel must still reserve it. Answering every
unknown order without a status would break 0.1.0's clients. So it is sequenced as before, and the answer has the live order's status. The history is indexed by account,
symbol and ID together, so only orders that the gateway follows can be found. At first any of the firm's counted, but a ClOrdID is unique only within a
session: another session's order "7" made a lost "7" look live. So only the session's own count.

Two gaps were found later. The wrong symbol's shard could answer before the order's own, so the amendment now waits for that answer, or after 0.4 s gets a
retryable reject. Pending New would need no wait, but 0.1.0's dictionary refuses it. And an order manager
may name the ID before the latest, so an order keeps them all, or its last four when memory is short. Those from before a logon are [looked up when needed](bugs/own-live-order-called-rejected.md). An order that the gateway has forgotten, or not yet replayed, still gets OrdStatus 8.

## What went wrong

- We expected an initiator to try its next host after a refused Logon. QuickFIX/J 2.3.1 goes back to its first host after any TCP connection that succeeded,
  so a gateway that is cut off has to stop listening.
- Agrona's `ExpandableRingBuffer` threw when it wrapped at its largest size, under the first real load. Two plain buffers now take turns.
- South's p99 at normal load was 5.2 to 5.7 ms against North's 3.8 to 4.0, and nearly all lookups were South's (0.3% of its rows). We blamed requests
  waiting behind a cancel's lookup, and let cancels step aside. It was then 5.6 to 6.3 ms, so the cause is still open. Replaces still wait.
- At 160,000 actions a second into one gateway, requests waited up to 2.8 s in the sockets and only 67 were rejected: the primary saw no overload. The gateway now
  sheds by itself. In the same run on a busy machine, 26% were rejected, and no cancel took over 1.01 s.

## Cost

An action takes about 7 µs of the FIX thread. In a profile the maps of orders and names were a quarter of that, and the rest was spread thinly. This path makes garbage,
on its own thread but in the heap that the binary path shares.

## Three faults found from outside

| fault | options | choice |
| --- | --- | --- |
| Messages behind a gap were dropped and asked for again. QuickFIX/J filled over one that it had sent during its own resend, in 2 sessions of 4. | Ask again after every gap fill; or keep them. | Keep them, and serve them even when a gap fill passes over their numbers. Asking again gets the same gap fill. |
| An invalid request was refused at once with OrdStatus 8, unless the gateway happened to know the order. | Refuse with a message that has no status; or find the status out. | Find it out. It costs a lookup, but firms keep the message types that they handle, and a used ClOrdID gets its first reports. |
| Philadelphia's parser ends a field at the first delimiter, so a data field looked garbled each time that it was resent. | Blank the data before parsing; or split the fields ourselves. | Split them. A message with the right length and checksum then always uses up its number, and gets a Reject if it can't be read. |

## Departures from the standard

48 of QuickFIX's 59 acceptance definitions pass, leaving aside texts, receipts and a Logout before a disconnect. The other 11 are in brackets.

| case | the venue | why |
| --- | --- | --- |
| A Logon's number is too high (1a) or low | Accepts it, asks for the gap, and may skip its own numbers. | Sites share only a ceiling for them. |
| A second logon (1b, AlreadyLoggedOn) | Ends the first. | That is usually dead, and waiting would delay cancels. |
| An unknown SenderCompID (1c) | Starts a session. | The key identifies the firm. |
| A wrong or missing SendingTime (1d, 2o) | Accepts it. OrigSendingTime is checked only in a duplicate. | A wrong clock must not stop cancels. |
| BodyLength is too long (2m) | Reads the messages that it covered. | One may be a cancel. |
| An unreadable field in a sound frame | Sends a Reject. | A resend would be the same. |
| A wrong value in an ignored tag (14e), a header field in the body, a stray tag in a session message but Heartbeat or TestRequest, a ResendRequest with too low a number | Accepts it. | It changes nothing. |
| A wrong value in an unsupported tag (RejectResentMessage) | Gives reason 2, not 6. | No value would do. |
| PossResend with a used ClOrdID (19a) | Repeats the first reports. | The firm may lack them. |
| SecurityDefinition (21) | Sends a BusinessMessageReject. | It has no such request. |
| A ResendRequest for an earlier connection | Fills the gap, and replays reports under new numbers. | Only reports are kept. |
| OnBehalfOf and DeliverTo | Returns them only in a Reject, or for an unsupported type. | The journal lacks them. |
| EncryptMethod other than 0; Signature | Refuses it; ignores it. | TLS does that. |

Each logon makes one mark on each shard. A mark is in nobody's reports.
