# True prices, and readers that get on or get an error

Model testers showed that a busted price stayed as the day's high and close, that a held closing auction left the day before's close in the ticker, and that several tools
passed over something in silence. Each had been patched for one field before: the last price, the official prices, a missing `price` column.

## Candles after a bust

A candle is four prices, so it can't take one trade out. The options:

| option | why not |
| --- | --- |
| Keep each minute's trades, or a count for each price | Memory grows with the trades, and counts don't give the open and close. |
| Compute from the 100 trades that a node keeps | Right only for a bust that comes at once, so a second way would still be needed. |
| Have `desk bust` journal corrected candles | Nodes begin at different positions and keep different minutes, and the candle is wrong between the two entries. |
| Rewind the node's one feed | Every instrument of the shard waits, once for each fill of a busted sweep. |
| **Read that candle's trades again, beside the live feed** | Chosen. |

A candle knows the positions of its trades. A bust at one of its four prices clears them, and notes up to which position they are missing. Later trades go on adding theirs.
`Repricer` reads that stretch without the busted trades, and puts the result in front. Another bust meanwhile voids the reading. Nobody is shown a candle until then.

Minutes that a small heap has no room for are joined into one candle, so the day can be made again from its parts. A bust in those reads all of them again.
A feed node's file has the busts and what is still unread. Its format is new, since the old one has neither positions nor busts.

On a local cluster, after 25 s at 40,000 actions a second and a restart, a feed node had the right day 0.01 s and 0.5 s after `desk bust` returned, for the first and the last trade.
A minute of the peak was not measured. The cost is 24 bytes and an object more for each candle, and nothing on an order's path.

## Official prices

The books always stored an official price's time, but a correction replaced it with its own, and no ticker showed it. The feed's notice now has the call's time.
A new field in the notice lost, since it would have needed every codec for the same fact.

A date alone leaves a program that reads only `closing_price` with the wrong day's. So from level 8 a closing call that lapses also withdraws the price.
`end-of-day` names the instrument and still exits with 0: a scheduler that ran it again would end another day.

## Lost history

With the archive's files gone in all sites, the core closes a reader after 10 s. A page of fills ends after 1 s, so it answered 200 with the same cursor.
It now answers 503 if a shard that it lacks has not moved at all, and reads on for the next request, in case the archive is only slow.

The clearing stream was also said to stall. In the simulation and on real processes it was closed after 10 s, with the position, so that report was probably of a shorter wait.
By reading, a replica that answered with an empty page would have been asked for ever. That now counts as a failed read, but no run showed it.

## Columns of a flow

Refusing every unknown column would break files that the manual allowed. A list of other names would never be complete. So an unknown column gets a remark, and one that looks like a missing column or an order's type stops the read.

pandas makes floats of a column with gaps, so `ref_id` 7 becomes `7.0` while `client_id` stays `7`. Accepting `10050.0` alone would have made those cancels miss in silence.
Only `.0` is taken, since `100.00` is more likely a price in currency than in ticks. Of 65 variants of a small file, none was misread. Exponents are refused, since spreadsheets round them.

## A new venue beside an old log

A commit log of 0.3.0 names no venue, and its tags are random. Ignoring such logs would let a venue of 0.3.0 that lost all its folders begin again.
The folder's name fits only a data folder that was emptied in place, and file times would compare two clocks. So `init` now begins each ID with 20 fixed bits.
One old ID in a million has them, and loses that one safeguard. An ID that was made by hand keeps the old caution.

## A false halt

A replica called a peer away as soon as it heard only the other, as it does for a moment after each start. Each status now says whether its sender hears the third replica.
`resume` is advised only if neither does, and the replica has run for as long as a dead link takes to be replaced.

## Netty

`LastingEpoll` wraps Netty's public `IoHandler`, and changes "no events" into a flag that asks for none. That replaces a call by reflection.
On a busy machine, in three alternate runs that each took the best of ten rounds:

| ns | plain | wrapped |
| --- | --- | --- |
| an idle turn | 259, 272, 304 | 278, 269, 283 |
| a change of a socket's events | 421, 443, 494 | 438, 422, 440 |
