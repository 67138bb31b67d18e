# One firm's questions about the market got another's rejected

**Found by** a model that read the code.

**How it showed.** In a test, one WebSocket pipelined questions for trading status or depth while the engines were slow. Another client's got `overload`.

**Cause.** A port asked them all in its own name, so they had one firm's share of the places between them.

**Fix.** Each firm has its own `StatusDesk`, and a book's or tape's question for a fresh position counts for the firm that asked.

**Cost.** A firm that asks for trading status takes one of the gateway's sessions while it waits.

**Test.** `MarketSharesTest.oneFirmsQuestionsLeaveRoomForOthers`.
