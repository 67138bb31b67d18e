# `upgrade --finish` refused a gateway that had just started

**Found by** `ReleasedVenueTest`, in one of three runs, and again in CI after the first fix.

**How it showed.** Seconds after `halyard up`, the command said that no replica heard West's gateway.

**Cause.** That gateway had no link yet, or [had just lost its first ones](up-returns-before-gateways-settle.md), and the command asked only once.

**An attempt that failed.** It waited up to 10 s for every node to be heard, and then asked again along with the levels. A link that closed in between still made it refuse.

**Fix.** `UpgradeSurvey` reads the nodes and their levels in one look. `--finish` repeats the look for up to 10 s, and goes by the first that hears every node.

**Cost.** A refusal for a frozen or cut-off node comes 10 s later.

**Test.** `UpgradeSurveyTest`.
