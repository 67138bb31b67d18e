# The nodes' JVM flags erased stack traces

**Found by** a model's reading of the code.

**How it showed.** With the nodes' trap limits, compiled code threw exceptions with no frames. A gateway takes such a failure for its core's, and ends every session of the thread.

**Cause.** Those limits make the JVM use its shared exceptions at once.

**Fix.** `NodeJvm` adds `-XX:-OmitStackTraceInFastThrow`.

**Cost.** None measured.

**Test.** `NodeJvmTest`, whose case was not seen to fail without the fix.
