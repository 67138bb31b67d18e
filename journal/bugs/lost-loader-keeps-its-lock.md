# A dead machine's clearing loader kept its lock for two hours

**Found by** a model tester.

**How it showed.** The first loader's machine lost its network, and the second went on waiting.

**Cause.** PostgreSQL frees a session's lock once it notices the connection's end, and its first probe was due after 7,200 s.

**Fix.** The loader sets keepalives and a TCP timeout at both ends, so each gives the other up after about 10 s.

**Cost.** A loader that is cut off from its database for that long exits.

**Test.** `test_each_end_gives_a_silent_connection_up_within_ten_seconds` reads the settings in force. It cuts no link.
