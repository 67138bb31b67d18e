# A cancel that named a replace waiting at HTTP's barrier left the order resting

**Found by** a model, as a lead on the [barrier](http-mass-cancel-overtakes.md). A test with real replicas showed it.

**How it showed.** A replace was pipelined behind a mass cancel, and a cancel on another connection named its ID. That got the final `reserved`. So did one that named a replace which was rejected for want of an HTTP session.

**Cause.** The chain resolver heard of an action only when it reached a session.

**Fix.** `Api` notes the IDs of each action that has to wait, or is rejected for a limit on sessions or connections.

**Cost.** Such a request is parsed twice.

**Test.** `UnsentIdsTest`, in the web module. The limit on connections has no test.
