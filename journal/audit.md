# The audit's text interfaces, and reading the libraries' docs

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

## The evidence

| about | evidence |
| --- | --- |
| survival | At the end, each site repeats every ack and replays the whole feed. |
| order | Sequence and report numbers have no gap, across moves and resumes. Epochs never fall. An action sent after an ack comes after it, and none but a cancel changes places with another of its session. |
| IDs | All acks of an ID are equal, with the same fills. A rejected or invalid attempt is never sequenced. Just the bad attempts are called invalid. FIX looks their IDs up, so there they may get a good one's reports, or a retryable reject while the venue is in trouble. |
| time | Each attempt and mass cancel is answered within 2 s of its submission, unless its gateway is frozen. No order enters later. With one site lost, no shard goes 2 s without an ack. |
| overload | Cancels are shed less than new orders, and never as OVERLOAD. A reduce gets that only a second after its gateway may last have found the socket empty: since the oldest attempt that waited on its connection, or a pause of the gateway. The quiet are shed less than the flood. |
| right answers | Every ack, fill, feed event, snapshot and query equals the audit's own books at its position, on every interface. A query covers every earlier ack. |
| FIX | Each session and drop copy gets exactly the reports that are due, in order, across logons. The fills of another session's replace are due to both sessions, and to a drop copy once, under the order's. |
| controls | Mass cancels and cancel-on-disconnect take just their orders, once and in time. A halt holds through faults, and each feed tells it between the right actions. |
| recovery | A restarted site answers from no old position, and a halted shard acks nothing. No node exits by itself. |
| cursors | After an acked order is lost on purpose, just the lost and future cursors are refused. |

## A primary that opened before its index

Seed 232255, on a busy machine, failed two checks just after all three sites had restarted. Eleven reduces waited 1.4 s and got `OVERLOAD`, and a session's orders were
cancelled 2.1 s after the primary opened, but under 2 s after the first action that it sequenced. By reading, both have one cause: the primary took attempts while its ID index
was still catching up with the log, and could only hold them. It now opens once the index is complete, so until then clients are told at once that there is no primary.
