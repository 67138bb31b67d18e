# The steps after a cut left a lost bust applied

**Found by** a model tester.

**How it showed.** A restore went back to between a fill and its bust. The program held 0, and the venue 30.

**Cause.** The libraries' manuals listed what to undo, and left out busts and restatements. The libraries told the cut correctly.

**Fix.** The recipe undoes every report past the cut. Python's `HistoryChanged` has `voids`, as Java's change does.

**Cost.** None.

**Test.** `RestartRecipeTest` and `test_restart_recipe.py`, which run the manuals' own text against a scripted gateway, with a store that dies at seeded calls.
