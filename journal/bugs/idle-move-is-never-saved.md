# A quiet Java session's last move was never saved

**Found by** `ReleasedVenueTest`, which timed out now and then on a busy machine.

**Cause.** Cursors that only heartbeats have moved are saved at most every 10 s, and only a heartbeat that moved them looked at the time. So a move within those 10 s waited for the next entry on a quiet venue. A restart only searched further back.

**Fix.** The move is remembered, and any later heartbeat saves it.

**Test.** `SavePointsTest`.
