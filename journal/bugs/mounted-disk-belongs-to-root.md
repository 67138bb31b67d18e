# An engine could not start on a newly mounted disk, and didn't say why

**Found by** the model tester of the public pages.

**How it showed.** It exited with `cannot lock FOLDER: FOLDER/.lock`.

**Cause.** A new file system belongs to root, and the manual had no step that gave it away. The message of Java's `AccessDeniedException` is only a path.

**Fix.** The manual has the step, and the message names the cause and the remedy.

**Cost.** None.

**Test.** `FolderLockTest`.
