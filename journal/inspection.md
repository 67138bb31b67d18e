# Reading a replica's folder

## Files, or questions to a replica?

The tool is most needed when a replica is down, halted or suspect, so it reads files. It uses the replica's own readers and
`BatchMatcher` through a `Disk` that can't write. Opening a `Journal` or `History` would not do: both repair what they find.

It doesn't try the folder's lock either. Even a shared lock, held for a moment, could make a starting engine exit.

The journal is read with `O_DIRECT`, as it is written. Cached pages could be stale, and each write on the ack path would have to
throw them out.

## Beside a running replica

| what moves | answer |
| --- | --- |
| The history's last block is half written. | It is no damage if its length runs past the file's end and no checkpoint covers it. |
| Journal files are reused after a checkpoint. | A short journal is damage only if the checkpoint is still the same file. Otherwise the read starts again, up to five times. |
| Index runs are merged and deleted. | A file that has gone is skipped. |

## The last second

The history is written up to a second late, so an export from the history alone would silently miss acked trades after a crash.
The tool therefore matches the journal's end. But a batch only says how far *earlier* batches were final, so the last few are in doubt.

| option | why not, or why |
| --- | --- |
| Export them anyway | They may be from a fenced epoch. |
| Call a batch final if two folders have it | That rule has conditions about epochs and recovery, which would be written a second time. The folders are on different machines, too. |
| **Leave them out, say so, and give a mark to go on from** | Never wrong, and the next export has them. An engine also writes out its history on SIGTERM, so a clean stop leaves no doubt. |

## Books from events

An old book follows what the events say happened, and matches nothing. Replaying the actions would apply today's rules to them.
A test compares the book at every sequence number of a random flow with the matcher's.

## What was slow

At first every command read the shard's whole history. On a shard of 24 million actions:

| command | first | now | change |
| --- | --- | --- | --- |
| `trace` | 2.2 s | 0.8 s | The ID index gives the start, or a bisection of the files for a public number. It stops 10 s after the order's end. |
| `book`, latest | 3.3 s | 0.8 s | It starts from the checkpoint. |
| `trades`, memory | 2.4 GB | 0.2 GB | That was all garbage. The launcher now gives it a small young generation. |

`trades` was the slowest at this size, but the first two were the worse gap. They answer small questions, and their time grew with a history
that is never trimmed. An older book still does, since only the latest checkpoint is kept.

`halyard match` took 11.9 s for 10 million rows, 39% of it in the table of IDs and 36% in parsing. With parsing on a second thread, and
IDs and orders prefetched in groups, it took 6.4 s in the same minute.

## Why backup is a command

The runbook said that an old copy is safe to start on, and that restoring one ends a halt for two bad folders. The first holds beside two
sound peers. The second loses acked orders without a word, since an old copy looks like a replica that lags.

Reading the code showed a second trap. A plain copy may take the history after the journal, so that it is ahead. A replica keeps blocks that it
already has, so after a total loss it would keep the lost events in place of the new ones.

So the command copies the journal first, cuts the history to what that journal explains, and marks the state incomplete.

## Spreadsheets

Guarding only `=`, `+`, `-` and `@` stops formulas, but `007`, `1e5` and `Mar-5` still change. An apostrophe before every ID would be simplest,
and would make every clearing system strip it. The rule in between leaves UUIDs and most IDs that start with a letter alone, and can be undone exactly.

## What following the runbook showed

| entry | what it lacked |
| --- | --- |
| all | How to stop or start one node of a local cluster, where `up` starts them all. |
| a halted shard | A restart after `resume`, before the third site is back, halts the shard again. |
| restoring | The third site must stay stopped. Started early, it copies the backup, is left out by `resume`, and raises an alarm. |
| an upgrade | The new release raises the folder's format at once, so the old one can't start on it again. |

## A folder that is behind

After a shard had moved to another engine, `trades` on the old one gave 2,513 of 3,134 trades and exited with 0. Nothing in the folder was wrong.

| option | why not, or why |
| --- | --- |
| The engine marks a shard that it no longer has | It may never start again. A dead or cut-off replica is just as stale. |
| Check the age of the last event | A quiet shard looks the same. |
| **Ask the running replicas, else read the other folders, and check the venue file** | Only the others know. The tool now uses the network, but still works without it. |

When nobody can tell, `trades` refuses, because a short export is a wrong answer. `verify` and `backup` only say so: they are needed most when all is down.
