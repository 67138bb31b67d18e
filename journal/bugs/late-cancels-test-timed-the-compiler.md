# `LateFixCancelsTest` failed on a slow host, with its bug absent

**Found by** CI, on a host that took about one and a half times as long as ours.

**How it showed.** One of 12,000 cancels got `IN_DOUBT`. On four shared cores the test failed 3 times of 3. Those allow no warm-up at all, so they show a likely cause, and don't prove that it was CI's.

**Cause.** The storm was the first work of a gateway's FIX code, which the warm-up leaves out. On one cluster the first storm waited up to 0.72 s and the next two 0.12 s,
and a profile of a first storm was flat. So the verdict hung on the host's speed, not on [the trips to a second site](fix-late-cancels-hold-all-reports.md) that the test is about.
Its client also read nothing until it had sent all. An `IN_DOUBT` within 2 s, with the report behind it, breaks no promise.

**Fix.** The test was replaced. It first sends as many cancels in small batches, and then the same storm at the same pace, reading meanwhile.
It now requires a refusal with the order's true status for every cancel, and no reject; the old one required only the last cancel's answer, and no `IN_DOUBT`.
It passed 3 times of 3 on those cores. A model that hadn't written it reviewed it: with the bug put back it failed, and without it the slowest refusal took 0.16 s on 32 busy cores.
The model reviewer saw that a starved host sends too slowly to show the bug, in the old test too, and asked for such a pass to count as skipped. It does. Warming FIX up in the node would be speed work, and was not done.

**Cost.** Nothing checks how fast a gateway's very first FIX storm is served.

**Test.** A test that skips itself proves nothing on a slow host, so `FixLookupsTest` now counts the round trips on the simulator's clock, and `halyard scenario late-fix-cancels` times the storm.
