# A replace for a symbol that its gateway hadn't heard of led a cancel to another instrument's order

**Fixed in 0.5.0,** before any release had it.

**Found by** the audit, seed 177452. Just after a `resume`, a WebSocket's cancel that named its order by the first ID was called an ambiguous chain. The first guess was a logon without shard 0, but that logon took 33 ms and had its generation.

**How it shows.** A gateway knows no symbol of a shard that has been away since it started or was resumed, nor one that was just listed. It rejects such requests retryably. Say that one is a replace `r` of the order `a` on I2, and that the account also has an order `a` on I1.
A cancel on that connection which named `r` on I1 then ended that order. If `r` was another session's order on I1, as in the audit, the cancel was ambiguous.

**Cause.** A connection [remembers the root](../chain-roots.md) of each failed amendment. If the symbol was unknown, it did so for all of the account's instruments, so that a typo wouldn't lose the order. But an unknown symbol may be right, and an ID belongs to one instrument. Over FIX, an account that had just been granted was treated alike.

**Fix.** Such a request has a scope of its own, a checksum of its symbol. Its link counts for that symbol once it is known, and for the others only if the symbol is denied. Until that verdict the ID's links on other instruments are suspended, since a typo would have taken the ID over.

| option | why not |
| --- | --- |
| Treat every unknown symbol as a scope of its own. | A cancel behind a mistyped replace would miss its order, which 0.4.0 finds. |
| Take it for a typo only while every shard is in reach. | A symbol that was just listed still reaches the wrong order. |
| Leave the other instruments' links alone until the denial. | Built. A cancel that was pipelined behind a mistyped order followed the ID's earlier use, and `ChainsTest` failed. |

**Cost.** A request that names a mistyped one before that one's answer finds no link. It cancels nothing, and its answer says so. The verdict takes a trip to each shard, and there is none if the request has another flaw that is found first.

`UnheardSymbolTest` cancelled the wrong order over FIX and WebSocket before the fix.
