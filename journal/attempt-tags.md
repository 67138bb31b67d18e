# Whose attempt an event came of

## The problem

A client must learn whether its ID had been used. The gateway sees an event with that ID, but the event didn't say which attempt made it, and an ack named no request. Ten bugs came of guessing one or the other, four of them from fixes.

## Options

| option | result |
| --- | --- |
| Take an event past the position of the sending for the attempt's own. | The first design. It is wrong whenever two connections race. |
| Look the ID up again when the stream shows a resubmission. | A second trip, and no help for first attempts. |
| Have the primary list the attempts that it appended. | In 0.2.0. It cost 8 bytes an action on the wire and a table lookup each, and up to 2.5% of acks waited for it. The list could be lost with the primary, and the gateway then guessed. |
| A number that the primary gives each link. | Not built. It is unique, but doesn't tell two attempts of one link apart, and with their numbers it is no shorter. |
| **A tag from the gateway, journaled with the action.** | Chosen. The matcher copies an action's bytes into its event anyway, so it does no more. |

The tag is a counter of 29 bits for each gateway core and shard, from a random start. It shares four bytes with the mark of the prefix.
One core's waiting attempts never share a tag. Two cores' do once in 500 million races, where a race is one session's ID under way at both at once.
An older ID can't collide, because a tag is believed only for a position that the stream has yet to pass. A collision would give a wrong flag, and never a second order.

Since the gateway now knows which request an ack answers, it says so. That removed both libraries' bookkeeping of borrowed repeats, and the two maps by ID in the HTTP and WebSocket adapters.

That was not enough, as a model tester showed. A library's call that was in doubt after a move took any report with its ID for its own, since the tag of its first attempt had died with the gateway.
So a client may give the tag itself, and every ack returns it. Both libraries keep one tag for a call, and `repeat` is whether the ack has another. They compare it with any older use of the ID too, which matches once in 500 million reuses. [Positions now rule that out](barrier.md#whose-ack-it-is).

## What it gains in time

`GatewayBenchmark` on an idle machine, in ns an action. 379a8912 and 734cb82d ran alternately.

| sessions | before | with tags |
| ---: | --- | --- |
| 1,000 | 641, 651, 679 | 647, 637, 628 |
| 5,000 | 805, 785, 842 | 749, 739, 712 |

That is 15 to 65 ns, where we had hoped for much of the 500 that 0.2.0 had added. The benchmark never sent the primary's list, so what that cost is not in these figures. An ack still looks its ID up twice.

## Cost

Four bytes for each action in the journal and in the history. A client that races its own ID now gets a report and a repeat, where it sometimes got only the report.
