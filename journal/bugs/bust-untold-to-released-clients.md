# A client of 0.2.0 had no sign of a bust

**Found by** a model, by reading. No release had it.

**How it showed.** Over protocol 3, or a WebSocket without `restatements`, a bust's report number went to a refusal that named nothing. The client's position kept the trade.

**Cause.** Those protocols have no message that undoes a fill, and may not be sent one that they don't know.

| option | verdict |
| --- | --- |
| A fill on the other side. | The position would be right, but by a trade that never was, on an order that doesn't exist. |
| A fill of a negative quantity. | No program was written for one. |
| End the session. | It would resume at the same report, and be ended for ever. |
| Have the command list the sessions that weren't told. | It can't know. A session's reports may be read later, anywhere, in any version. |
| **Name the trade in the refusal, and have the command name both sessions.** | Chosen. The `refId` is `bust:` and the trade's ID, so a log shows it and a program can act on it. The operator is asked to tell the firms. |

**What remains** is a limit: an unchanged program keeps the trade in its position until someone corrects it.

**Tests.** `OrderTypesTest`, and the web gateway's `MarketTest`.
