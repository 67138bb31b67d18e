# `halt --all` couldn't stop a closing auction that had begun to end

**Found by** the model tester of the operator's tools.

**How it showed.** With one replica silent, it failed after 16 s with "other commands keep changing its rules", and every crossed book traded.

**Cause.** It was journaled only if the rules were still as it had read them, and each instrument that closed changed them.

**Fix.** From level 7 that check leaves out the states in force, which no plan depends on. A halt of the venue needs no check at all.

**Cost.** A command that is checked asks for the shard's level first.

**Test.** `RuleChangesTest.anInstrumentThatClosesMeanwhileFailsNoChange`.
