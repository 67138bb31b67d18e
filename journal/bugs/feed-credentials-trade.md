# A feed node's credentials could trade, and revoke any key

**Found by** the model tester of the directory.

**How it showed.** Only a feed node's own venue file was edited. With a digest in `revoked_keys`, the node revoked that key for good. With its heading changed to `[[gateway]]`, its order rested.

**Cause.** Engines gave every client node the gateway's role.

**Fix.** Feed nodes have `Role.FEED`, and `Rights` is the one table of who may ask what of a replica. A feed node no longer carries the directory or trips. One of 0.3.0 still tries, so those writes are refused without closing its link.

**Cost.** None.

**Tests.** `RightsTest`, and `SecureLinksTest.aFeedNodeIsNoGateway`.
