# A library that logged on again before it had heard a shard lost that shard's fills

**Found by** the model tester of the fixes for logons. It is what [the gateway's fix](first-logon-loses-fills.md) left.

**How it showed.** A Java and a Python client connected while a shard was down, and lost their gateway. The shard came back and traded before they did. Each heard one of its four fills, with no error.

**Cause.** A later logon left the shard out, which means from that logon. Only saved cursors had the first logon's time.

**Fix.** When a connection ends, an unheard shard gets the cursor that would have been saved: its start, with the reports before the first logon left out.

**Cost.** That shard's whole history is replayed, as after such a restart. Model testers saw a new fill come 4 s late behind 6 million positions, and 30 s late behind 900,000 of the session's own orders. A logon that names a time would be quicker, but needs a new field.

**Test.** `ReportStreamTest.aSecondLogonBeforeAShardWasHeardResumesItFromTheFirst`, which replaces an assertion that required the bug, and `test_so_does_a_second_logon_before_it_was_heard` in Python.
