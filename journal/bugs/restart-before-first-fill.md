# The restart recipe lost fills until a program had had its first

**Found by** the model tester of the libraries.

**How it showed.** A new program rested an order and ended. The order filled, and after its restart the program heard nothing.

**Cause.** The recipe saved cursors only with a fill, so there were none, and the reports started from now.

**Fix.** The [save point](../clients.md#one-save-point) comes before a shard's first order can leave.

**Cost.** A program must set `onSave` or `on_save`. One that kept the old recipe kept this gap, so 0.5.0 removed the calls that it needs: a save point is now the only source of report cursors.

**Test.** `RestartRecipeTest` and `test_restart_recipe.py`, which run the manuals' own text against a scripted gateway, with a store that dies at seeded calls.
