# `journal controls` gave an operator a gateway's change of accounts

**Found by** the model tester of the operator's tools, by reading. It was then shown in the module's tests.

**How it showed.** A gateway read a change of accounts while a long command was being journaled. The export had a row for it under the operator's name, and the command's last row had no name.

**Cause.** A signature covers the next so many settings. A change of accounts is journaled at once, as a guard is, but only guards were left out of that count.

**Fix.** Both are.

**Cost.** None.

**Test.** `ControlsTest.aGatewaysChangeOfAccountsIsNoPartOfTheCommandAroundIt`, in `inspect`.
