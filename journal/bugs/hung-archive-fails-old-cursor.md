# Beside one hung archive, an old cursor is closed as unreadable

**Found by** a model tester. It is open.

**How it showed.** West's archive hung, and a clearing stream resumed there from a cursor late in an archived file of 64 MB. It was closed twice with "unreadable for 10 s", and served after about 25 s. A sound archive took 0.6 s. Nothing was lost.

**Cause.** A position is found by walking its file from the start. Each archived page on the way fails the request, is fetched from a peer by itself, and waits for the gateway's next try. That makes 256 KB in about 0.1 s.
The gateway sees the same position fail all that time, and never asks another replica.

**Fix.** None has been tried. The gateway could ask another replica after a failed page, or the replica could pass the whole request to a peer.

**Test.** None. A story with the simulator's tiny files was served in time.
