# `journal` took two old file copies for whole folders

**Found by** the model tester of the engine's fixes. It was left by the fix for [incomplete-folders-vouch](incomplete-folders-vouch.md).

**How it showed.** North's and South's folders were put back from older `cp -a` copies. Before any engine had started on them, `trades` and `backup` on a stale West succeeded, and lacked an acked trade.

**Cause.** Only a start looked at the stamp that tells a folder from its copies.

**Fix.** The tool asks the same question when it counts whole folders.

**Cost.** A stopped venue's folders that are gathered on one machine by copying need `moved`, or `--as-is`.

**Test.** `FreshnessTest.norDoTwoCopiesUnlessTheOperatorSaysThatTheyAreTheLatest`.
