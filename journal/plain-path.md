# The plain path of an order and its ack

## The problem

A gateway's action cost 0.94 of 0.4.0's in [`halyard costs`](costs.md), against a budget of 0.36. Three rounds of tuning had failed, since no method had more than a few percent. A lean prototype, without most rare states, did an action in 130 ns where 0.4.0 took 723, both with hot caches.

A profile of the instrument showed why it was flat. Reading a request was 20% of the cost, and making its ack 40%. The rest was the turn and the [shared uplink](uplink.md).
Packing, encoding, decoding and unpacking were together only 7%. Most of the remainder was the first touch of an object. An order and its ack reached about twenty that belong to one session or one attempt, at 1 to 3% each. `Tenure.onInput`, which tests one flag and returns, was 1.5%.

So the roofline is a count of cache lines, and not of instructions. That holds in a real crowd too, where a session sends a few times a second.

## The design

**A plain attempt is a record in a ring,** one ring for each shard of a core, in the order sent. It has eight words, the encoded action, and the IDs as the client wrote them. The link's batch copies that encoding.
An event is compared with the oldest record's bytes, less the bits that a primary sets. Nothing is hashed, and the ack copies the IDs' text.

**Two words guard it.** A session's rare states are bits of one word (`Caller`). The shard's are folded into one field, which `Admission.review` sets after any work of the general path's. A rate limit, cancel-on-disconnect, order terms, drop copies and a text client's names all stay on the plain path.

**The ring has no logic of its own.** A reject, a repeat, a deadline, a takeover or an event that passes a record over moves it to the table of attempts. It is then just the object that the general path would have made, so each rule is still written once.
`PlainPathTest` sends 4,000 random actions down each path, and compares what the replica and the clients get, byte for byte.

**A session is one object.** `Session` extends `Sender`, which extends `Caller`, so each package owns its fields and they still lie together. Integer slots with a table in each package would have kept the layers too, at a miss for each table. And a closed session's attempts outlive it, so a slot could not be reused at once.

**Misses are taken together.** The ring knows whose acks come next. Before a block is read, `Lookahead` walks the way from each of those sessions to its output buffer, one step for all of them at a time. Java has no prefetch instruction, but independent loads overlap. It is skipped for 64 sessions or fewer.

## What each change gained

These are ratios from `halyard costs --only gateway --rounds 90`, one run each, on 32 shared vCPUs at a load average of 25 to 100. Two runs of nearly the same code differed by up to 0.06.

| change | against | quotes | trades |
| --- | --- | ---: | ---: |
| The ring and the lookahead | the final code with both switched off | 0.70 | 0.76 |
| The lookahead alone | the final code with it switched off | 0.89 | 0.92 |
| So the ring alone | | 0.79 | 0.83 |
| A lookahead that decodes each block twice, and so finds makers too (ebde54c7) | fd16ee16 | 0.89 | 0.93 |
| In its place the ring's lookahead, with packed records, one encoding and fewer objects on an ack's way | fd16ee16 | 0.81 | 0.89 |
| With readers found in pages and not by a hash, and flat fill reports | fd16ee16 | 0.87 | 0.83 |

The last row is worse for quotes than the one before, though its profile is the same. We take that for noise. Making a session one object was not timed by itself. None of this has been timed with real sockets, whose buffers are pooled, so the lookahead may gain less there.

Against 0.4.0, with each core's own links:

| quotes | trades | replaces | deep | uuids | budget |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 0.45, 0.45 | 0.47, 0.48 | 0.46, 0.45 | 0.45 | 0.46 | **0.36: missed** |

## What stops it

This is the last profile of quotes, in percent of the gateway's own frames.

| part | share | what it is |
| --- | ---: | --- |
| Reading a request | 27 | Flat. The ring is 4, the batch 4, the session's first touch 4 and packing IDs 3. |
| The lookahead | 21 | About 17 cache lines an ack: the ring, the session, its reader, its connection and its link. Three lines of the link's own buffer are 7. |
| Sending reports | 12 | |
| The turn | 13 | Chores, heartbeats, and passing batches to links. |
| Decoding events | 7 | The action is 2. |
| Recent history and checksums | 4 | |
| The rest | 16 | Matching and dropping the record, feeds' sequences, and the frames around a block. |

With trades, the makers' fills are 20%, and most of that is misses. The ring can't foresee a maker.

The budget needs another fifth, and no part has that to give. It was derived from a benchmark with hot caches, where the prototype's gain was in instructions. The prototype was never run in this instrument.

What could get there is to write a block's reports into one arena as they are decoded, each with its session's key, and hand them to the connections afterwards in a batch. That would take the makers' misses together too. It changes how every port hears reports, so it was not built.

## Wrong guesses, and what was not built

- **That the action's decoding was the cost.** The prototype never decodes it. Here that is 2%, and FIX, WebSocket, fills, drop copies and feeds all read the decoded action. A reader with stale fields would be a trap for each of them, so it is still decoded.
- **That looking ahead by decoding would win on trades.** The second decoding cost 6% of the whole, which ate most of what the makers gave.
- **That the second decoding would be cheap,** with the block and the code in the cache. Both passes cost the same, so decoding is bound by its chain of dependent offsets.
- **Emptying the ring whenever the general path is used** would keep all attempts in one order, and need no sort at a takeover. But one client's mass quotes would then put everybody on the general path. So records leave one by one, and only what concerns the whole shard empties the ring.
- **The ring's places are not counted against firms' shares.** Counting would cost each order two more lines. The ring is used only while under a quarter of the places are taken, and holds at most a sixteenth, so no share can be passed. It is emptied before any count matters.

## What it costs

The package grew from about 2,800 lines to 3,900, since the general path keeps every rule and the ring comes on top.
An attempt that has waited for credit stays on the general path, and so do all others of its shard while any wait. So an overloaded gateway gains little from the ring.
