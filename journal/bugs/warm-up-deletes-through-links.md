# A starting node deleted whatever a link in the temporary folder led to

## Found by

The model tester of the platform.

## How it showed

Another user made a folder named like a dead node's warm-up folder, with a link to the data in it. The next start of a gateway deleted all three
engines' data.

## Cause

The clean-up of leftovers asked whether a folder was writable, not whose it was, and Agrona's `IoUtil.delete` follows links.

## Fix

`FolderTree.delete`, which follows no link, is now the only recursive delete in the Java programs. `ScratchFolder` deletes a leftover only if it is
this user's, has mode 700, and holds the lock file of a warm-up that nobody has locked. The lock replaces the process ID, which means nothing between
containers. `journal backup` deletes its draft only after a failure, since the name is anyone's once the draft has been renamed.

The other deletes (`rm -rf` in the launcher, Python's `rmtree`) follow no links. The other users of the temporary folder (`check`, `load`) make single
files with `createTempFile`.

## Cost

A folder that an earlier release left behind has no lock file, and stays until the machine clears its temporary folder.

## Test

`ScratchFolderTest`.
