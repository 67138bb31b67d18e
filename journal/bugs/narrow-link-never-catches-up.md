# A site was lost while West was behind on a slow link, and trading never resumed

**Found by** a model tester.

**How it showed.** West lacked 12 MB, and its link carried 1 MB/s. No ack came in 60 s, and links were dropped 28 to 114 times.

**Cause.** Parcels of 256 KB went by eight lanes at once, so all ended late. Only a whole parcel counted as progress. After 1.92 s without one, the link was dropped with all that was half sent, and the next link did the same.

**Fix.** Bytes are progress. The receiver counts them as hearing its peer, and its statuses tell the sender that they keep coming. A lane is given up only when all lanes have been idle. See [slow links](../slow-links.md).

**Cost.** A status has 18 more bytes, which 0.5.0 ignores. A link whose lanes have stalled is dropped by its receiver after 1.92 s, and not 0.96.

**Test.** `NarrowLinkTest.aBacklogCostsOnlyTheTimeOfItsBytes`.
