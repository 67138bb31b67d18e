# Open: of two clients of one session, the older can stop the newer

**Found by** a developer who reran the case of [java-fights-after-superseded](java-fights-after-superseded.md).

**How it shows.** The older client is at another site's gateway, and comes home to the one where the newer is. The newer stops as superseded.

**Cause.** Rivals meet only at one gateway, where the last connection wins. No logon says when its program started.

**Fix to try.** Have a logon carry a number that its program drew at the start, and let a gateway prefer the one that it has not seen before. That adds a field to the protocol.

**Test.** `RivalClientsTest`, which is expected to fail.
