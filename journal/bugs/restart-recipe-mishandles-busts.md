# The restart recipe missed a bust, or applied it twice

**Found by** a model tester.

**How it showed.** A program bought 10, the trade was busted, and after a restart it held 10 or -10.

**Cause.** Busts go to another listener, which the recipe didn't set and where it saved nothing.

**Fix.** The recipe sets every listener, and commits at the [save point](../clients.md#one-save-point).

**Cost.** None.

**Test.** `RestartRecipeTest` and `test_restart_recipe.py`, which run the manuals' own text against a scripted gateway, with a store that dies at seeded calls.
