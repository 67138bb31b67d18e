# One firm's mass cancels got another firm's rejected

**Found by** the model tester of clients.

**How it showed.** While many sessions of one firm had mass cancels waiting, another firm's got `OVERLOAD`.

**Cause.** The room for them was shared out by session, and a firm may have thousands of those.

**Fix.** A firm may have only as many as are still free.

**Cost.** One firm can have 2,048 waiting on a thread, and not 4,096.

**Test.** `MassCancelShareTest`.
