# A keeper's namesake freed a pledge that the keeper could still seal

## Found by

A model tester, on real processes. [Pledges](../pledges.md) has the terms.

## How it showed

1. With West away, North pledges to South. South and North's keeper are then cut off, and run on.
2. That gateway starts on another machine, under its host name. It frees North, which acks with West.
3. West goes away, North gets an empty disk, and the cut ends. The first keeper seals the pledge, and North heals from South without those acks.

No operator had vouched for anything.

## Cause

An answer from the same name and address was taken as proof that the keeper had ended. The same mistake was in five more places. A second tester showed the first of them on real processes.

| what stood for a process | what followed |
| --- | --- |
| A gateway's name, in a recall. | Its namesake answered, and a new tenant or an override went ahead. |
| A line in the venue file. | Dropping the keeper there ended the wait for it. |
| The holder's seat and tenancy. | An engine on an empty machine let go of a pledge that the first one still held. The manual advised that. |
| "This process runs, so no later life has healed." | A giver that was started on a second machine healed there, and the first was freed all the same. |
| An engine's seat and tenancy, with no pledge at all. | After its namesake had recovered and acked, the first engine took a higher run number and paired with the third site. |

## Fix

A process now proves that another has ended only by holding what that one had: a lock on the same memory, or the same folder.

- **A keeper is its machine's memory** (`adapter/Rulings`). Its nonce and seals are in a file on the tmpfs, which one process locks at a time. The gateway's next process there begins a new *term*. It seals nothing older, and breaks a pledge unless it was [ever sealed for another life](old-seal-heals-namesake.md). A process anywhere else rules on nothing.
- **A replica's folder names its pledge and keeper** before the pledge is offered (`journal/GivenPledge`). A recall takes only that keeper's answer, or `--stopped`.
- **Any folder but the holder's own waits for that recall:** one that is empty, damaged, copied or older, whatever its tenancy. A giver that is still bound has the pledge broken instead. Our first fix let it recall, and the model lost an ack in 9 steps: its namesake had healed, and the holder had then lost its disk.
- **A sound engine stops with an alarm** once a peer knows of a later run in its seat.

The boot's ID alone would not have done, since two containers share one. Nor would a file on the gateway's disk, which a machine's image copies.

A rolled-back folder may have forgotten its pledge. But to meet an empty holder it would have to be a second bad disk, which [loses acks anyway](known-01-old-copy.md). An override may meet such a folder, so it still asks every gateway by name too. It also rests on the operator's word that the holder is stopped.

## Cost

- A keeper whose machine has rebooted can't free a pledge, where 0.5.0 could. If the holder is lost at the same time, [the shard halts](lost-keeper-halts-two-sites.md). If the holder's disk is lost too, that takes `resume --stopped`.
- Giving a pledge and ending it each write the state file once. Nothing is added while three sites are well.
- The state file has 84 more bytes from format 9, and a question to a keeper has 8. Until level 9 is in force, recalls go by name as before.
- A gateway has 4 KB in `/dev/shm` for each shard. That holds 255 seals, and the next one is refused.

## What remains

Two engines of one seat and tenancy that recover within the same round trip can take the same run number, and then neither stops. That is from reading. `site replace --only` gives a new machine its own tenancy.

## Test

`NamesakeTest`, `RulingsTest`, `MachineMemoryTest.aNodeGetsNoMemoryThatIsInUse`, and the seeds that play `StrandedPledge`.
