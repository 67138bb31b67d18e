# Queries' rounds buried a vote on a narrow link

**Found by** simulator seed 517711, with binary clients, before 0.5.0 was released.

**How it showed.** All three replicas were up, and two were recovering, so an election needed every vote. Each try ended with "too few promises", for as long as the run lasted.

**Cause.** Each fresh query begins a round, and each new round sent a whole status. While the shard had no primary, West began over 1,000 a second, which its links' narrow window could not carry.
Up to 1 MB of them queued, so its votes arrived seconds after the candidate had given up, and the queries went on failing. We first suspected the rule for two incomplete folders, and then a status that was being withheld.

**Fix.** A status whose only news is a round waits while more than four are queued, until the next heartbeat at most. A later status carries the latest round, which answers all earlier ones.

Sending the old numbers in place of the new ones would have been shorter. But an old echo beside a restarted peer's new nonce would confirm a round that it had never heard.

**Test.** `StatusSenderTest`. A story with one client's barriers passed without the fix, so it was not kept.
