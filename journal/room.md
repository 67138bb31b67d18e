# Room in memory and on disk

## The problem

Replicas allocate alike, so they run out together, and three copies protect nothing. One account that rested orders ended all three engines, and replaying
its journal ended them again. The default cap for IDs, 1,024 MB for each shard, was more than the 1,024 MB that a whole engine got on a 4 GB machine. Nearly full
disks refused new orders but took any cancel, so cancels of unknown IDs filled them.

## Where to refuse

| option | why not |
| --- | --- |
| The matcher refuses, as an outcome. | It is exact, but the limit must then be in the journal, and the order's ID is used up by a passing shortage. |
| The primary watches its own free memory. | Free lists differ with each replica's restarts, and so may budgets. Its reading says nothing of a peer's. |
| **The primary counts orders** against the least capacity that any replica has named. | Chosen. The journal's format and meaning are unchanged. |

A count must assume the costliest order: 112 bytes for its record, 56 for a trail, 8 in the index, 24 for a long ID, and 128 for a level and a fork of its own. That is 328, against
about 120 for most. It is doubled because a replica loads a peer's checkpoint before it drops its own books. So most books use a fifth of their part of the budget.
Dropping the old books first would halve that, but a copy that then failed would leave the replica with none.

The primary doesn't look into the books. It adds the orders that it has admitted since the matcher last published its counts, as if all would rest. A fixed slack
would have to be the 262,000 IDs that may be in flight, which is half of a small machine's capacity.

A peer's capacity counts while it is away, since it must replay what it missed. That would let one undersized newcomer stop all resting orders, so a replica that
can't hold the present books exits instead, and is ignored.

## Each firm's share

Equal shares would give each of 100 firms 1% of the memory, while most of it stood empty. A firm may instead hold a multiple of what is still free, as ports share a
switch's buffer. That needs no setting and no list of firms. With a multiple of 1, a lone firm gets half; with 3, it gets three quarters, and three that flood
at once still leave a tenth.

## Disks

Refusing only cancels of unknown IDs is not enough: cancels of ended orders, reduces by one lot and empty mass cancels are as endless. What is bounded is cancels that
close an order. So the reserve grows with the open orders, and a firm is charged for what it sent less the fall in its open orders. The charges live in the primary's
memory, and a new primary starts them afresh, but from less room.

Rejects can't save a single full disk, because the other two go on. That replica now closes its links and stands down, which its peers already handle as a cut.

## Not covered

- Budgets for buffers and the heap are estimates. Only an order's bytes are tested, which are [now 256](engine-cost.md#memory). Sockets' backlogs have limits of their own, outside the budget.
- A replica is checked against the present books, not against their peak in the journal that it has yet to replay. So after a budget is lowered, its books [may overflow to the disk](bugs/known-16-lowered-budget.md).

## A firm's share of a nearly full disk

Cancels that close no order, reduces and mass cancels are shared among the firms, at one action for each 4 KB that is free above 512 MB.
