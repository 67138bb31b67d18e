# A lookup's exception would stop one primary after another

**Found by** a model's reading of the code.

**How it showed.** Only in an earlier bug, where one cancel was sent again to each new primary.

**Cause.** Lookups change nothing, but their exceptions were fatal.

**Fix.** `DiskWaits` logs the exception, and gives up only that request.

**Cost.** None.

**Test.** `FailedLookupTest`, which was not seen to fail without the fix.
