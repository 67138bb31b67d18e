# A late link from an earlier life voided a good witness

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

`Life.onStatus` noted the life in any status that didn't merely claim it. Lives are random numbers with no order, and nothing shows that a link's first status is recent.
A live replica puts that right with its next status. So the halt needs a link that is held from before a new life until that life's process is down, and the third site away at the next start.

In the seed, the late bytes come from a machine that has since lost power, which a real kernel wouldn't resend. But a life also begins with no reboot, as on an emptied disk or after a failed write. The test shows it that way. Real processes were not tried.

The peer would also confirm life A, if the replica went back to a machine that still had that witness. By our reading `Runs` refuses that folder first, since run numbers only rise. No test plays that with a late link.

## Fix

A life is noted only from a status that echoes this process's nonce. A peer has one link at a time, so such a status can't be older than a later life's.

A peer now notes a new life half a round trip later, and confirms the old one until then. So no new life may count in that gap.

| a life counts by | why its peers have noted it |
| --- | --- |
| a recovery, or a pledge | `Recovery` waits for them to echo the life. |
| winning an election by all three | It waits until both have stored its run number. That word now counts only from a status that echoes the life. |
| a vote | The vote answers the candidate's status, so it has the echo. |
| an override | The former folder is of an earlier incarnation, and no status of its is read. |

| other ways | why not |
| --- | --- |
| Ignore the life in a status whose run number is below the highest that is known. | A start on an old or empty disk would wait for a sync before its life is echoed. |
| Keep a claim that one peer refutes. | That refusal is what exposes a machine which the replica had left. |

## Cost

A recovery with both peers may take half a round trip longer.

## Test

`WitnessTest.norDoesOneThatIsSureToComeWhileItsReplicaIsDown`. `aLateLinkFromAnEarlierLifeDoesNotVoidIt` tells the story with a real held link, but whether that arrives late enough depends on the draws.
