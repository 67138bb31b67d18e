# Family: where reports start

A logon without a cursor gets its reports "from now". If a shard was out of reach then, the gateway had to work out later where that shard had stood. A late guess lost fills, and an early one gave old reports as new.
[The list](README.md#where-a-sessions-reports-start) has them all.

## Why patching failed

| the patch | what it left |
| --- | --- |
| The gateway noted the logon's time of day and searched the history for it, after [a session missed fills](first-logon-loses-fills.md). | [A fast clock lost fills](fast-clock-loses-fills.md) again. |
| Nodes noted when they had seen each stamp, on monotonic clocks. | [Starts were early](from-now-trails.md), and [the searches held a gateway up for 10 s](start-searches-hold-cancels.md). |
| Replicas stored and exchanged those timelines. | They [grew without a limit](early-sightings-have-no-limit.md), and [reboots still made a start early](reports-start-early-after-reboots.md). |

The first fix chose to accept such logons, so that one absent shard couldn't keep everybody out. Every later one paid for that choice. The last page shows two runs that leave the same disks and clocks, and need different starts.

## What replaced it

"Now" is a position that the shard itself gives after the logon. If it gives none within a second, the logon is refused, and the client gives a cursor or accepts a late start.
The timelines, their file and the search are gone. [A start is a position](../clocks.md#a-start-is-a-position) has the design.
