# Open: on a withdrawn account, drop copies and pages of fills part a fill from its bust

**Found by** the model tester of clients, on real processes. It is a remainder of [an earlier fix](removed-accounts-still-reachable.md).

**How it showed.** A firm booked a fill from its FIX drop copy or from `GET /v1/fills`. The account was withdrawn, and the trade busted. The order's session heard the bust, but neither of those did.
And a drop copy that had skipped a fill during the withdrawal got its bust once the account was back.

**Cause.** `OrderEntry.isToldOf` and `FillPage` ask whether the firm owns the account now, and not whether the fill was reported.

**No fix has been tried.** Changing only busts would not do: a reader that starts after the withdrawal would get a bust without its fill.
Both could go by the stored report number, as a session does. But a firm could then read a lost account's earlier fills again, and would never get those from between. Tests forbid both today.

**Test.** `LostAccountsBustTest` is expected to fail. It covers the pages, and the drop copy has none.
