# A gateway asked only its own site's stuck replica for older events

**Found by** the model tester of the core.

**How it showed.** North's data disk hung under light trading. At North's gateway a resumed session got no reports, pages of fills were empty, and the status of an ended order got `OVERLOAD`. South answered all of them. Nothing was lost or wrong.

**Cause.** A gateway follows the nearest replica that keeps up, and a stuck backup keeps up from memory. It told only operators that it was stuck.

**Fix.** It tells gateways too, which then treat it as one that doesn't serve. A gateway of 0.3.0 doesn't know that phase, and is not told.

**Cost.** That site's events come from another site for as long as the disk hangs, starting 2 to 4 s after it began.

**Test.** `UnreadablePastTest`.
