# Trading status and Day orders

A firm learned of a halt or a band only when an order was refused, and an order that FIX marked Day rested for ever.

## Status on the feed

| option | why not, or why |
| --- | --- |
| Give each change an instrument sequence number. | Old journals would replay to other numbers, and a client of protocol 2 would see a gap. |
| Push the gateway's table of rules to subscribers. | It is not in order with the updates, and can't be resumed. |
| **Show the controls that the history already has.** | Each has a position, is the same at every gateway, and is in every excerpt. Nothing stored changes. |

The price is that a change is a delta. A halt's event doesn't hold the limits, and a reader that is catching up has no state to take them from.
So the state comes with the snapshot, from the same position as the books. The history also has listings that lost their ID to a rival, and gateways leave those out.

## The end of a day

It is a sweep like a block's, so it already had pacing, and a new primary that finishes it. What was new is the retry. The command sends its entry again when
it loses the primary, and a second sweep would take Day orders that came between the two.

| option | why not, or why |
| --- | --- |
| Name the day by its date. | Two closes can fall on one UTC date, and a mistyped year would block all later ones. |
| One number for the venue. | After a shard has missed a day, the next run must guess whether it repairs or ends another. |
| **Each shard counts its days.** | An entry counts only if it names the next day and the last has finished. A run that failed in part prints the shards that are left. |

## Two bits

An action's first byte had two bits for four times in force, and values from 0x40 marked other entries. None had bit 7, so that is now the third bit, and a
Day order is no longer than another. FIX can ask for post-only and Day together, hence `day_post`.

In a resting order's record the flag lies above the instrument. Beside the other flags it would have moved the instrument, and changed the
state hash of every stored checkpoint.

## What it turned up

With six times in force, the random flow of a test of `check` happened to lose the first part of a long update. The verdict then depended on which
subscriber's version a thread had read first. They are now sorted.
