# A test's port could be taken before it listened

**Found by** a model developer, when the web module's `KeysTest` failed once.

**How it showed.** `Address already in use`, at the start of a test's venue.

**Cause.** It chose twelve ports from the system's range for outgoing connections, and listened on the last only after its first nodes had begun to dial.

**Fix.** The gateways', the client's and the monitor's tests take ports from `FreePorts`. They lie below that range, in blocks that each test process claims for itself.

**Cost.** None.

**Test.** None: it is a fault of the tests.
