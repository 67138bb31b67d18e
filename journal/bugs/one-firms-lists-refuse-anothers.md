# One firm's lists of open orders got another's refused

**Found by** the model tester of HTTP and WebSocket orders.

**How it showed.** One firm polled `GET /v1/orders` for 45,000 orders on 32 connections. Over half of another firm's lists got 429.

**Cause.** `OrderList` rejected whichever list took the gateway past 200,000 orders.

**Fix.** Past that limit, `FairBudget` rejects only the lists of firms that hold more than an equal share. FIX's memory of open orders had no shares either, and now uses `FairPlaces`.

**Cost.** The total may pass the limit until those lists get their next part. A FIX order takes a shared lock three times, and one firm may fill a fifth less of that memory.

**Test.** `SharedListsTest` and `FairBudgetTest`.
