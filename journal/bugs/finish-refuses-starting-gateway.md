# `upgrade --finish` refused a gateway that had just started

**Found by** `ReleasedVenueTest`, in one of three runs.

**How it showed.** Seconds after `halyard up`, the command said that no replica heard West's gateway.

**Cause.** Inferred: that gateway was listening but had no link yet, and the command asked only once.

**Fix.** It asks again for up to 10 s, before it reads the levels.

**Cost.** A refusal for a frozen or cut-off node comes 10 s later.

**Test.** `UnheardNodesTest`, which was not seen to fail without the fix.
