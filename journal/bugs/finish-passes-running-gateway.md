# `upgrade --finish` went ahead past a frozen gateway of the old release

**Found by** the model tester of upgrades.

**How it showed.** One gateway was left on the old release, and was frozen during the command. The command exited with 0. The gateway woke, and rejected every order.

**Cause.** The command knew only the levels on the replicas' live links. So it took a node that was frozen or cut off for a stopped one.

**Fix.** It compares the nodes that replicas hear with those of the venue file (`UnheardNodes`). One that is unheard counts as stopped only if its machine refuses a connection, and the command then names it. Any other makes it refuse.
The refusal for an old node also blamed a gateway when only feed nodes were old. It now names both kinds.

**Cost.** A node whose machine is off can't be told from one that is cut off. The operator must take it out of the venue file to finish.

**Test.** `UnheardNodesTest`.
