# `journal controls` listed cancels that never happened

**Found by** the model tester of the manual.

**How it showed.** One `desk cancel` came too late, and one worked. Each had two rows, all alike.

**Cause.** The command journals two cancels, for a quote's two sides. The export listed every control, and ignored the notice that declined it.

**Fix.** A market control's row waits for the end of its group, and is dropped if the shard declined the control or called it a repeated bust. A command's second cancel of the same ID has no row.

**Cost.** Attempts that changed nothing in this way are no longer listed.

**Test.** `DeskExportsTest.whatTheShardDeclinedIsNoChange`.
