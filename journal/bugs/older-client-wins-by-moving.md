# Of two clients of one session, the older could stop the newer

**Found by** a developer who reran the case of [java-fights-after-superseded](java-fights-after-superseded.md).

**How it shows.** The older client is at another site's gateway, and comes home to the one where the newer is. The newer stops as superseded.

**Cause.** Rivals meet only at one gateway, where the last connection wins. No logon says when its program started.

**Fix.** Both libraries' logons say when the client started, and a gateway keeps the session with the later one (`LogonOrder`).
A number drawn at random was the first idea, but a gateway that has seen neither can't order two of those.

Clocks on two machines may differ, and a successor must not stop for a dead program whose clock was ahead. So the loser is first told UNAVAILABLE.
It is told SUPERSEDED only when the holder has been heard from since, and it wins once the holder has been silent for 1.5 s.

**Cost.** 8 optional bytes in a logon. The Python client needs a gateway of this release.

**Test.** `RivalClientsTest` and `LateLogonTest`.
