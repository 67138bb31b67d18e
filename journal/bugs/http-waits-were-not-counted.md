# An HTTP cancel that had waited was answered after more than 2 s

**Found by** the [simulator's text clients](../text-simulator.md), in 3 of 1,000 seeds.

**How it showed.** Without a primary, a mass cancel, an order and its cancel were pipelined, and another connection of the session later sent a cancel too. The first cancel's 504 came only with the second's.
At a gateway that had just started, a cancel was late by as long as its connection had waited for the keys.

**Cause.** A session looked for overdue requests only at the one that had started first, but one that has waited is older than others that started before it. The wait for the keys, which came with the directory and was never released, was no part of a request's age.

**Fix.** A session looks at all of its unanswered requests, and a request's age includes the time for which its connection was not handled.

**Cost.** One pass over a session's unanswered requests every 100 ms, if it has any.

**Test.** `HttpPipeliningTest`.
