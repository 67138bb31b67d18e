# A replica that was healing said "halted", and advised `resume`

**Found by** a model, in a log.

**How it showed.** While a site was away, a second replica restarted, and healed by its pledge. Until its keeper had dialled it, which can take a second, it and its peer both said `halted` and named `halyard resume`.
An operator who followed that could give up acks for nothing. A pledge that its keeper was about to break had the same advice.

**Cause.** The note knew a pledge only once it was sealed or broken, and took no ruling for a refusal.

**Fix.** `Pledges.noteOfKeeper` says that the replica waits, and for which gateways. It says `halted` once the keeper has ruled the other way, or all of the site's gateways have answered and none is the keeper.
The peer can't reach that keeper, so it points to the replica's own note. To delay the advice by a time would have been wrong for a keeper that is cut off for longer.

**Cost.** Only one of the two notes says `halted` in such a halt. While a gateway is down, neither does: the note asks for the gateway, as `resume` would.

**Tests.** The three of `PledgeTest` that have `OverrideIsAdvised` in their names.
