# A made-up cursor hid reports

## Found by

Reading. It was among the [gateway's limits](../gateway.md#limits).

## How it showed

With scripted replicas, a session logged on with a position five past the shard's end. Half a second later ten of its orders were sequenced, and it heard only the last five.
With a true position and report number 1,000, it heard none of the ten. Neither cursor was refused. With a true cursor it heard all.

## Cause

`CursorCheck` starts a reader at once, and drops its doubt as soon as the stream reaches the cursor, however that came about.
Nothing checks the report number, and `Scan.takes` skips every report up to it.

## Fix

A cursor that is ahead of the gateway, or has a report number, is held against a [fresh position](../fresh-queries.md), which no client can have passed when it logged on.
It is refused if it claims to have seen more, if its number hides a report past that position, or if it hides some and the report that it names is not there by then.
The reader starts at once all the same, so a sound cursor waits for nothing.

We first thought of refusing any hidden report past `seen`. That would refuse programs that leave `seen` at 0, and the fresh position needs no such trust.

A position that the shard passes during that one round trip can't be told from a true one, which another site may have given out. The gap in the report numbers then shows it.

## Cost

One question to a replica for all the logons of a round trip (`FreshRounds`). A cursor ahead of the shard is refused at once, also while one replica is away: what was final is in one of any two journals.

## Test

`MadeUpCursorTest`. Two cases of `ReportsTest` gave a cursor that the scripted shard had never reached, and now say that another replica is ahead, or that none confirms.
