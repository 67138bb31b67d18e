# Lookups of hosts ran on a pinned thread's core

**Found by** the model tester of public tools.

**How it showed.** With `--pin` and hosts given by name, `resolver` threads were confined to a pinned core.

**Cause.** A thread inherits its parent's cores, and a pinned loop started them.

**Fix.** They join the shared cores, like every other helper thread.

**Cost.** None.

**Test.** None in the build, since a plan of cores holds for a whole process. The tester's script shows it.
