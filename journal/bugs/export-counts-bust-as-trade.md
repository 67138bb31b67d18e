# The trade export counted a bust as a trade

**Found by** the model tester of the manual.

**How it showed.** One busted trade gave two rows with one key, and the remark "Exported 2 trades".

**Cause.** A bust repeats its trade with the quantity negated, so that sums come out right. Only a comment said so, and the row was counted.

**Fix.** Busts are counted apart, and the manual describes their rows. A column for them was weighed, but it would break every loader of the present columns, and the sign already marks them.

**Cost.** None.

**Test.** `DeskExportsTest.aBustIsNotCountedAsATrade`.
