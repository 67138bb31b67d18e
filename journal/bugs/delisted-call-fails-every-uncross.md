# After one delisting, every `auction uncross --all` failed

**Found by** the model tester of the manual.

**How it showed.** An instrument was delisted during a call. Each later uncross exited with 5, since it "stays in its call".

**Cause.** The auction commands didn't ask what was delisted.

**Fix.** `--all` leaves delisted instruments out, and naming one is an error. A failed uncross names up to ten instruments, so that one can't hide another.

**Cost.** Each auction command first reads its instruments' status.

**Test.** `ControlCommandsTest.theDeskAndAFirmLimitBustCancelAndDelist`.
