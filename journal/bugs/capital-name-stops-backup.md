# An engine with a capital letter in its name could not be backed up

**Found by** the model tester of the directory.

**How it showed.** On the machine of `West-Engine-A`, `journal backup` exited with 4, and asked for an operator's credentials.

**Cause.** The venue file lists members in lower case, and their files were looked for by those names.

**Fix.** The files that are there are also matched against the list, in any case.

**Cost.** None.

**Test.** `SecretsTest.aMachineFindsItsOnlyCredentialsWhateverTheirLetterCase`.
