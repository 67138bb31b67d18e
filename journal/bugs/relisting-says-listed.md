# Listing a delisted symbol reported success

**Found by** the model tester of the manual.

**How it showed.** `instrument list` exited with 0, and orders got `refused_halted`.

**Cause.** Any known symbol with the same terms passed for a repeat of the command.

**Fix.** The command asks the symbol's shard, and exits with 1 if it was delisted. The auction commands [fail for it too](delisted-call-fails-every-uncross.md).

**Cost.** A repeated listing needs its shard's primary.

**Test.** `ControlCommandsTest.theDeskAndAFirmLimitBustCancelAndDelist`.
