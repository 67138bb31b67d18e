# `halyard up` returned while its gateways were losing their links

**Found by** `ReleasedVenueTest`, which failed two runs of CI in two different ways.

**How it showed.** Just after `up` on a release's folder, a resubmission ended as unknown, or [`upgrade --finish` refused](finish-refuses-starting-gateway.md). On a machine with five times as many busy threads as cores, three of five such starts failed.

**Cause.** `up` waited until the shards had the directory, but for a gateway only until it listened. Some 130 cold threads in six gateways then took the directory in at once. Single turns took up to 2 s, and a replica closes a link that is silent for 1.2 s.
The client was right to call its requests unknown, and to resend none that a later one had overtaken.

**Fix.** After a cold start, `Settling` waits until every gateway has reported all shards in reach for 2.5 s. Only then does `up` send the shards home, since the same rush can move them.

**Cost.** A cold `up` takes at least 2.5 s longer. The stall itself is unchanged.

**Test.** `SettlingTest`, for the rule. `ReleasedVenueTest` shows the race only on a starved machine.
