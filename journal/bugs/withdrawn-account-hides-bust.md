# On a withdrawn account, drop copies and pages of fills could part a fill from its bust

**Fixed in 0.5.0:** [a report is now a function of the journal](../reports-from-the-journal.md#withdrawn-accounts). The rest of this page is as of 0.4.0.

**Found by** the model tester of clients, on real processes. It is a remainder of [an earlier fix](removed-accounts-still-reachable.md).

**How it showed.** A firm booked a fill from its FIX drop copy or from `GET /v1/fills`. The account was withdrawn, and the trade busted. The order's session heard the bust, but neither of those did.
And a drop copy that had skipped a fill during the withdrawal got its bust once the account was back.

**Cause.** Both asked whether the firm owned the account at the time of reading, which differs between a fill and its bust.

**Fix of the first.** On an account that the firm has lost, both get the bust of a fill that they may have had (`GatewayCore.isCopiedTo`). That is one which the order's session was told of,
and which lies before the page's cursor or the copy's logon. An account that is another firm's stays hidden.

**Cost.** A reader that came to a fill only after the withdrawal, and so skipped it, can now get its bust. Before, it got neither. It can ignore the bust of a trade that it lacks, and could not make up for a missing one.

**Still open.** Neither a cursor nor a mark says which fills its reader skipped.

- A reader can get the bust of a fill that it skipped, as above or once the account is back.
- A fill from during a withdrawal can be read once the account is back. If that is withdrawn again, the fill's bust is left out.

| option | why not |
| --- | --- |
| Give both just what the sessions were told, whenever they read. | Built, and it paired every fill with its bust. But a firm then reads a lost account's earlier fills again, which 0.3.0 promises that it can't, and never gets those from between. Undone. |
| Keep in the cursor or mark what a reader has skipped. | It grows with each change of accounts. And a gateway can't know whether a FIX client got a fill that it never confirmed. Not built. |

**Test.** `WithdrawnAccountTest`, of which four cases are expected to fail.
