# Incremental backups

## The problem

A backup copied and verified a whole folder. By calculation a year at the normal load is 46 TB a site, and a day adds 108 GB of events and 26 GB of index.
None of the choices below was measured at that size.

## What an increment is

| option | verdict |
| --- | --- |
| Hard links to the last backup's files. | Each backup stays a data folder, and there is no chain. But all must lie on one file system beside the engine, and a backup is meant to leave the machine. |
| One store of files named by checksum. | Every old file would be read each day to find its name, and the store is changed in place. |
| **A folder of new files, with a manifest of all files and which backup holds each.** | Chosen. The next backup needs only the manifest, and no backup is changed once it has its name. |

## Where two backups join

After a `resume`, the same offsets and file names can hold other events. So names and sizes prove nothing.
The manifest keeps the verifier's state at the checkpoint: the digest of all events, the position and each instrument's sequence number. The next backup carries that across
the new events, and must arrive at its own checkpoint's digest. That proves the old files without reading them. One block is compared first, so that a wrong `--after` fails at once and is not called damage.

Joining at the history's end was the first plan. But nothing in a folder vouches for the digest there, and a resume that loses only the last moments would have broken the chain.
The price is that the files since the earlier checkpoint are saved twice. So is a file that moves to the archive, the second time compressed.

## The index

Slices are rewritten at about 18 MB/s after a year, or 1.5 TB a day.

| option | verdict |
| --- | --- |
| Save the files that changed. | That is the 1.5 TB. A name can also come back with other bytes. |
| Save each generation's runs once. | A run lives for 5 to 10 hours, so a daily backup misses some. |
| Save none. | A restore indexes the whole history. |
| **Save all of it whenever the history has grown by an eighth.** | Chosen. That averages nine times the index's growth, and a restore indexes a ninth of the history at most. |

Only files that end by the backup's checkpoint are kept, since [later events may be lost and replaced](bugs/restored-index-of-lost-history.md).

## Left out

`eras/` is not in a backup, although the design had it. `resume` trusts that folder. A copy from before a later override would make it use an era twice, and lost cursors would pass. With none, it asks for `--era`.

A restore still grows with the venue's age, and so does `--verify-only`.
