# Open: with a lowered memory budget, an engine replays books that it can't hold

## Found by

Reading. It was among what [the budgets don't cover](../room.md#not-covered).

## How it showed

On three simulated replicas, 200 orders rested and were cancelled. West was restarted with room for 100, and replayed them all without a refusal.

Simulated replicas have no limit on memory, so this shows the missing check, and not the crash that a real engine would risk. Whether the budgets for the heap, buffers and sockets suffice was not tested.

## Cause

`Capacities` holds a replica against its peers' present books, not against the peak in the journal that it has yet to replay.

## Fix

None was attempted, for lack of time. We would keep the capacity under which the journal was written in the state. A replica that starts with less would copy a peer's checkpoint, or refuse with a clear message.
Until then, start such an engine on an empty folder, as [the manual says](../../docs/sizing.md).

## Cost

None, since nothing was changed.

## Test

`RoomTest.aReplicaDoesNotReplayBooksThatItsLoweredBudgetCannotHold`, which is expected to fail.
