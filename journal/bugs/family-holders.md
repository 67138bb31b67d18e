# Family: who holds a session

A session's old connection can still have bytes in the network when its next one acts, and two programs can claim one session. Each bug here took the wrong one for the later.
[The list](README.md#the-order-of-a-sessions-actions-and-who-holds-it) has them all.

## Why patching failed

| the patch | what it left |
| --- | --- |
| A fence went by the timing of a connection's input, after [an old attempt was sequenced behind a new one](reorder-across-reconnect.md). | [Bytes that a takeover released](held-bytes-pass-at-takeover.md) still passed, and [the new connection was taken for the old](fence-sheds-new-connections-reduce.md). |
| Logons said when their program had started, after [the older client stopped the newer](older-client-wins-by-moving.md). | The older one [still won on another shard](older-client-wins-on-unused-shard.md). |
| Shards ranked programs, and ages could overrule the ranks. | [Close starts](earlier-program-wins-close-start.md) went the wrong way, and [a corrected clock stopped a session's only program](corrected-clock-stops-later-program.md). |
| Requests for cancel-on-disconnect got dates, after [one fired twice](owed-guard-fires-twice.md). | [A clock that was set during a cut](clock-set-while-unheard.md) misdated them. |

Each patch added a judge that could overrule the others, and each judge compared times from two machines. The page on close starts shows two runs that give every machine the same messages at the same times, and need opposite answers.
So no better measurement could have ended the family.

## What replaced it

Shard 0 journals a rank for each new program, and every shard obeys the highest number that has acted on it. "Later" now means later in that journal, so nothing has to be measured.
The price is that a new program needs shard 0. [One number holds a session](../one-holder.md) has the rule, the options and what is left.
