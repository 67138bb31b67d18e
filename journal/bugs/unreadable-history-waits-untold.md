# A cursor that needed unreadable history waited for ever, untold

**Found by** a developer of the gateway, by reading, and then shown against a scripted replica.

**How it showed.** A session resumed from a cursor whose next block no replica could read. It got heartbeats and no reports, with no end. So did a feed, and a cursor of an earlier era that could not be checked.
Readers of the same firm up to 100,000 positions further on waited too, although their own history was there.

**Cause.** A failed page was asked for again without limit. A reader waits for its firm's readers just behind it, to share their pages.

**Fix.** When reads at one position have failed for 10 s, the session is closed as UNAVAILABLE, with the shard and position in the reason. The cursor is not refused, since it is sound and the archive may come back.
Both libraries log that and try the next gateway. No reader waits for one whose page has failed, and the check of an era ends with its reader.

**Cost.** Such a session loses its connection every 10 s, on its other shards too, until the block can be read or it starts past it. A gateway checks one old era's cursor at a time, so each that is stuck delays the next by 10 s.

**Test.** `UnreadableHistoryTest`.
