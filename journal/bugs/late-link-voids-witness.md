# Open: a late link from an earlier life voids a good witness

## Found by

`./halyard simulate --clients binary --seed 513339`, on commits 772e6219 and cc7600e5.

## How it showed

South was away, and North's and West's engines crashed. Both had sound [witnesses](../witness.md), so the shards should have gone on. Shard 1 halted, and North logged `needs both peers, since they don't confirm its witness`.
This is none of the documented halts, so the simulator is right to expect acks. The shard goes on when the third site returns, and the note offers `resume`.

| second | shard 1 |
| ---: | --- |
| 39.33 | North, in life A, dials West. A cut holds its hello and first status. |
| 43.34 | North starts after a power cut, in life B. West notes B, and North recovers. |
| 43.80 | North's process is killed. |
| 43.91 | The held link reaches West, which notes A as North's latest life. The link then closes. |
| 44.19 | West's process restarts, and claims its life. |
| 44.27 | North claims B, and West names A. North gives up its claim and erases its witness, so it can't confirm West either. |

## Cause

`Life.onStatus` notes the life in any status that doesn't merely claim it. Lives are random numbers with no order, and nothing shows that a link's first status is recent.
A live replica puts that right with its next status. So the halt needs a link that is held from before a new life until that life's process is down, and the third site away at the next start.

In the seed, the late bytes come from a machine that has since lost power, which a real kernel wouldn't resend. But a life also begins with no reboot, as on an emptied disk or after a failed write. The test shows it that way. Real processes were not tried.

The peer would also confirm life A, if the replica went back to a machine that still had that witness. By our reading `Runs` refuses that folder first, since run numbers only rise. No test plays that with a late link.

## Options

| option | verdict |
| --- | --- |
| Note a life only from a status that echoes this process's nonce, as a pledge's offer must. | The likely fix, of one line. Tried: the test below passes, as do 66 of the other 67 in `WitnessTest`, `PledgeTest` and `PledgeSafetyTest`. `anOfferOnALinkThatItsSenderGaveUpIsNotTaken` waits in vain for the late status to be noted, and would need another sign of its arrival. |
| Ignore the life in a status whose run number is below the highest that is known. | Not built. A start on an old or empty disk would wait for a sync before its life is echoed. |
| Keep a claim that one peer refutes. | No. That refusal is what exposes a machine which the replica had left. |

The first is not in, because it makes a peer note a new life later, and so confirm the old one for longer. `Recovery` waits for the echo of the life, but `Campaign` and `Ballot` don't ask for it.
It must first be shown that no new life counts in that gap, in an election by all three or an override. Neither the models nor the seeds have been run with it.

## Test

`WitnessTest.aLateLinkFromAnEarlierLifeDoesNotVoidIt` is expected to fail. Without the held link, the same story passes.
