# A library that heard a fill through its replace was never told of the bust

**Found by** the model tester of the libraries.

**How it showed.** Its position kept the trade, and its reports had no gap.

**Cause, fix and cost.** Those of [replacer-never-hears-bust](replacer-never-hears-bust.md), in the code that all ports share.

**Test.** The text seeds, whose library and WebSocket readers are owed the same reports.
