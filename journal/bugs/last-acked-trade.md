# After a lossy `resume`, no command showed the last acked trade

## Found by

The model tester of the operator's tools.

## How it showed

`compare` called the old folder and the new the same, and `trades --as-is` lacked the trade that was lost.

## Cause

A batch shows only that earlier ones are final, and the history is written late. So a crashed folder's last acked batches are not final to the tool,
and `compare` even dropped the remark about them.

## Fix

`Blocks.nextUnconfirmed` goes on through that tail. `compare` holds it against the other replicas' final events. It is a difference if those are of a
later era. In the same era an ordinary takeover replaced it, which proves that it was never acked, so a crashed primary raises no false alarm. `trades
--unconfirmed` lists the tail's trades. They stay out of other exports, since they may never have happened.

## Cost

None on the order path.

## Test

`FolderEndTest.aTradeThatAResumeGaveUpIsADifferenceAndCanBeListed`.
