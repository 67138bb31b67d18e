# Another firm's past rejects made a cancel miss its order

**Found by** the model tester of HTTP and WebSocket orders.

**How it showed.** One firm had 135,000 orders rejected. Another then had 1,500 replaces rejected, and its cancels by the oldest of those IDs got `reserved`.

**Cause.** Once `PortNotes` was full, whoever added a note lost its own oldest. Notes of failures never expire, so other firms kept only 1,024 until a restart.

**Fix.** The firm that holds the most forgets, in its largest table. Failed new orders go before amendments, since their IDs lead to no order. FIX uses the same class.

**Cost.** A second hash lookup for each note. The limit no longer counts each firm's first 1,024.

**Test.** `SharedNotesTest`.
