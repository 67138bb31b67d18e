# What an operator's command has done

Every failure exited with 1, whether the command had changed nothing, some shards or all. And `--all` overwrote each instrument's one state.
Neither choice below rests on a measurement.

## Whether a `resume` took effect

It waited 15 s for a primary, and [called the lack of one a failure](bugs/failed-resume-takes-effect.md).

| option | why not, or why |
| --- | --- |
| Wait longer. | An emptied replica first copies the history, which can take hours. Any limit is wrong for some venue. |
| Begin the era only once the shard can serve. | The emptied replica copies from that era's primary. |
| Trust the override's lapse after 12 s. | A paused replica's clock says nothing to the command. |
| **Withdraw it from both, and ask what they have stored.** | Only a replica that holds the override can begin an era. Once both have dropped it with no era begun, none ever will. |

Both are asked a second time, because the second replica may have begun the era and told the first between their answers. An era counts only when it is on a disk.
If either doesn't answer, the command says that it doesn't know.

A try that failed can leave a promise of an epoch in the next era, which a later ordinary election then passes. No site is left out and nothing is lost, so every cursor holds.

## The other commands

We read each for failures after an effect. `firm` and `instrument` failed if they couldn't read back a change that was final, or if the replicas went away during the wait for backups.
A change or handover whose answer was lost was reported like a refusal, as was a handover that had moved some shards. `credentials` already undid its files.

Mending each message would have missed the next path. So a command notes when it first sends something that is not refused (`admin/Effects`), and any failure after that exits with 5.

## Closing the venue

| option | why not, or why |
| --- | --- |
| `open --all` skips halted instruments. | It must undo `halt --all`. |
| One flag for the shard, which the matcher reads. | Released clients learn each instrument's state from an event at a position of its own, and a gateway that is catching up has no state to work it out from. The feed would say "open" of an instrument that refuses orders. |
| **Journal what was asked for, beside the state in force.** | The matcher, feed and checkers don't change. The command plans from the records, and is refused if the rules have changed meanwhile. |

A command by name wins over the venue's state until the next `--all`, as it did before. Otherwise `open X` in a closed venue would succeed and do nothing.

Earlier releases left no records, and a venue is likely to be upgraded while it is closed. So what they left on every instrument of every shard counts as the venue's state, and anything stricter as an instrument's own.
If one instrument was open, all the others stay closed, and are named.
