# One deadline for each request

## The problem

Every request is promised an answer within 2 s. Each layer of the gateway started a clock of its own for that: nine constants were called `ANSWER_LIMIT_NS`.
A request that waited in two layers got the sum. The text ports knew that, and each swept up behind the core: FIX at 1.6 s, HTTP at 1.65 s, and the WebSocket by giving late
actions numbers of its own. The binary port did nothing.

Two cases showed it in simulated time:

| case | before | now |
| --- | --- | --- |
| 8,000 cancels in one socket of a full gateway, and a primary that answers none | 3,003 had no answer after 2 s | all have one |
| a list of open orders that its replica doesn't begin | 1.5 s for a fresh position, 1.5 s for a turn, and then 15 s, for each shard | a reject after 1.5 s |

## The design

A port stamps a `Deadline` as it reads a request: when it must be answered, until when it may be sequenced, and whether its connection is being shed. The last used to be the sign of the second.
Attempts, mass cancels, repeats, queries and lists go by it.

| question | options | choice |
| --- | --- | --- |
| Which clock? | The loop's counts a pause of the gateway in full, so everything under way would be `Unknown` while its ack lay unread. The core's busy clock counts 0.4 s of it. | Ports stamp on the loop's, and the core converts once. |
| How much of the wait in the socket counts? | All of it would keep the promise always. But a gateway knows only when it last found the socket empty. That overstates the wait of a busy client, and after a pause every cancel would be given up untried. | Up to 0.45 s, and more where only that keeps the promise, as long as 0.55 s are left for a takeover. One that is late already gets its full second. |
| How are overdue attempts found? | They are no longer due in the order of their list, which takeovers need as it is. A heap would cost every order. | The oldest is looked at in each turn, and all of them every 0.1 s. |
| Does a list end at its deadline? | Then a few orders among many millions could never be listed. | Its deadline stands still while a replica has its view open. |

## What is left

- A request that has waited over about 1.4 s in its socket, and then meets a silent primary, is still answered late.
- FIX still answers for the requests that the core has not got, or is done with: invalid ones, and those whose reports are held or left to a replay. HTTP does so for an ack whose fills are slow to follow. Both go by the request's deadline.
- A page of fills whose cursor lies ahead of the shard takes up to 3 s to be refused.
- Two lists once took 2.1 and 2.2 s just after a restart of all nodes. That has not been seen again, so it is a guess that these waits were the cause.
