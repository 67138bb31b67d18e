# `resume` and `recover` said "no effect", but had begun an era

**Found by** the model tester of recovery.

**How it showed.** North was lost and the link between the others was down. It returned while the command waited. The command exited with 1, yet South led era 1. After `recover`, the shard also rejected every order.

**Cause.** Two conditions stood for one fact. Any candidate that held the override asked for the next era, and closed `recover`'s gate. But it stored the override only if it needed it to win, and the command reads only what is stored.

**Fix.** A candidate that holds an unused override wins only with a voter that holds it too, and then always stores it (`Campaign.isQuorum`). So the command exits with 0, and names the era.

We did not make the override lapse when two sound replicas meet. `recover` would then leave some shards closed and others open.

**Cost.** The missing site must be emptied, as the operator asked, although the two could have gone on without that. A replica that was told alone can't lead until its override ends, within 12 s. Its peer can.

**What remains.** An override that ends in the middle of its election [uses up an era](withdrawn-override-uses-era.md), and the command says so.

**Test.** `OverrideOfSoundReplicasTest`.
