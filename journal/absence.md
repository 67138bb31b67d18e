# When a session was last there

Cancel-on-disconnect once took a session's orders on four shards at once, during overlapping freezes and cuts on a starved host. The grace was 700 ms, and the session had been connected
from about 440 to 140 ms before the cancel. No record was kept, so we can't say which of the ways below it took. The four shards share one engine, so "at once" fits them all.

## Why patching had failed

A departure was a side effect: a primary noted the time when a member's grace went to 0, if the member's lease was live. Each repair for a late cancel then dated that time further back, by the gateway's pause and by the message's trip.
Nothing checked the other direction. The simulator's audit asks whether a sweep took the right orders, and not whether it was due.

## What was wrong

| way | shown by |
| --- | --- |
| A gateway that didn't hear the primary stopped renewing. When it later said that the session had left a moment ago, the lease had lapsed, and the primary dropped the time. It counted from the cut's start. | `AbsenceSearchTest` failed in 1 of 300 seeds and in 1 of 500, each time with a one-way cut. |
| A gateway forgot a closed connection after 2 s, so a longer cut lost the time altogether. | A grace of 10 s ended early. |
| A close up to 120 ms after a gateway's pause, and longer on a starved host, was dated back by the whole pause, though the gateway had served the client since. | A grace of 2 s ended early after a pause of 1 s. |
| A primary took a date from inside its own pause for so much absence, though its grace periods stand still then. | By reading. |

Our first stories passed. A request for the option was still owed for 2 s, and carried a date of its own, which hid the first two ways in any test that began with a logon.

## The rule

**A departure is a fact of its own.** A gateway keeps it for the session's grace period (`session/Departures`), and tells it on every new link. A primary takes the latest that it has heard, whatever it knows of leases, members and generations.

A gateway's pause counts as absence only for a close that is read within 20 ms of its end, and for a silence that began before it. Whatever is unclear makes the cancel later, and never earlier.

## Options

| option | verdict |
| --- | --- |
| Count from the news's arrival | It needs no dates. But a cut that holds the news for 600 ms then adds 600 ms, where the manual allows 250. |
| **Count from the latest time that the departure can have had** | Chosen. The link's quickest trip so far bounds that from above, so only the two clocks' rates matter. No time of day is used. |
| Don't date a close back at all | A client that gave up on a frozen gateway would get its grace twice. |
| Answer a logon only once every primary has heard of it | One shard that is away would stop all guarded logons. Heartbeats say `guarded` for each shard instead. |

## A slow primary

Grace periods counted at most 50 ms of the gap between two of the primary's looks, so that a freeze was no absence. The audit then ran on a machine with four times as much work as cores, where turns took 60 to 200 ms.
The primary kept acking, but cancelled 3.5 to 7 s into a grace of 2 s.

| option | verdict |
| --- | --- |
| Time a session that is known to have left on the loop's clock | Not built. A client that tried to come back during a freeze of the whole site would lose its orders. |
| **Count a gap of up to 250 ms in full, but only at the next look** | Chosen. No library gives up on so short a silence, and by the next look the primary has read what came during the gap. |

So a slow primary is late by a turn or two, and not by a share of the period. Longer gaps still count as freezes.

## What no design can end

A client may log on at a gateway that freezes, or is cut off, before its word leaves. The primary then sees exactly what it would see had the gateway died with no such logon, and in that case it must cancel.
So it cancels in both. The client's heartbeats have never said `guarded` for that shard. A connection that lasts exactly the 300 ms after which the libraries leave a silent gateway, as this one did, may well be that case.

## Tests

`PresentSessionTest` has the stories. `AbsenceSearchTest` moves a session among up to four overlapping faults, and requires a whole period after each moment of service of which word could have reached the primary.
It passes 1,000 seeds. Two of them first failed, because the test took a connection for served after its gateway had closed it.
