# `site replace` put out a replica that its shard needed

**Found by** a model tester, in two forms.

**How it showed.** With West's disk hung, replacing North stopped a venue that was trading. Replacing all three sites in quick turn shut out the only replica with the older events, and no note said so.

**Cause.** The command asked only whether the other two count as copies. One that is stuck, cut off or still fetching does.

**Fix.** Each of the other two must be a primary or a backup. That is checked again after the old site's shards are [handed over](replace-blocks-handover.md), which shows whether those two hear each other.
Where two replicas are still fetching and the third is away or empty, their notes say what is lacking.

**Cost.** A site can't be replaced until an earlier new one has fetched its whole history. A disk that has hung for under 2 s still passes.

**Test.** `SiteReplacementTest`, and the simulator's `BackfillTest.meanwhileEveryNoteSaysWhatIsLacking`.
