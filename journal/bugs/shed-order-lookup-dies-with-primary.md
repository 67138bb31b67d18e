# A shed HTTP order waited 1.5 s on a frozen primary, and was called unknown

**Found by** the model tester of the gateway's fixes. The fix for [lagging-lookup-misses-acked-id](lagging-lookup-misses-acked-id.md) caused it, so no release had it.

**How it showed.** A firm was past its rate limit in South when North's engine froze. Its orders until the takeover got 504 after 1.5 s, where they had got 429.

**Cause.** Their lookups had gone on to the primary, and were repeated only if the nearest replica changed.

**Fix.** They are repeated when the primary is lost too.

**Cost.** Such a reject waits until the gateway notices the loss.

**Test.** `LaggingSourceTest.aLookupThatIsLostWithThePrimaryIsAskedOfTheNext`.
