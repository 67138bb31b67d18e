# A cut-off gateway with an outdated venue file called an acked order invalid

**Found by** the model tester of the gateways' and clients' fixes.

**How it showed.** A firm got more accounts while South's gateway was cut off, and rested an order on one in North. South called its resubmission and its cancel invalid.

**Cause.** The gateway believed the [accounts that it had last heard of](stale-file-drops-fills-for-good.md), however long ago.

**Fix.** With no shard in touch, an account that is no other firm's gets a retryable reject.

**Cost.** So does a mistyped one, until a shard is back.

**Test.** `OutdatedFileTest.cutOffItCanNotTellWhoseAnAccountIsUnlessItIsAnotherFirms`.
