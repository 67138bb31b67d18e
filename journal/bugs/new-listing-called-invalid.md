# A gateway that is merely behind calls a new instrument or account invalid

**Found by** the model tester of the clients, on real processes. It is still open.

**How it showed.** An instrument was listed, and an order on it was acked in North. West then answered its status query and its cancel with a final "no such instrument".
With no fault, that took 9 of 12 binary queries that came at once, and none of 12 that came a second later. An account that has just been granted gets "the account is not the firm's" in the same way.
Nothing is lost, but the cancel isn't carried out, and a client doesn't retry an invalid request.

**Cause.** `DirectoryCopies.mayBeListed`, `knowsAllListings` and `mayBeOf` take the gateway's definitions for complete whenever it is in touch. The fixes for [a healed cut](rejoining-gateway-calls-acked-invalid.md) and
[a pause](paused-gateway-denies-new-listing.md) each covered one way to be behind. But a healthy stream is behind too. "There is none" answers a query, and so needs [a fresh position](../fresh-queries.md).

**Until it is fixed,** wait until every gateway lists a new instrument, or gives a logon the new account, before trading on it.

## The design to build

Hold back the refusal, not the request. A plain order then pays nothing, and no later request has to wait to keep its place.

1. When a name is unknown, ask `FreshRounds` of each shard that could define it: one for an instrument's number, all for a symbol, and shard 0 for an account.
2. Wait until each stream has reached its position. A replica tells of a definition before it sends any later event.
3. If the name is still unknown, the answer is invalid, as today. If it has turned up, or the answer is due first, it is a retryable reject.
4. Each wait takes one of the session's places for queries (`Asker`), and past those the answer is `OVERLOAD`.

A mistyped name then costs a query's wait, and its answer may follow those of later requests.

| who denies a name | what it needs |
| --- | --- |
| `Permissions` | The steps above. A prototype of about 100 lines passed both tests below. Of the core, FIX and web suites it failed only `AnswersTest.badActionsAreInvalidAndNeverSent`, which expects refusals in the order of their requests. It was not simulated. |
| `SessionFeed.problemOf` | It must be able to refuse a subscription later. |
| The web port's `Requests.instrument`, `MassQuotes` and `FillPage` | `BadRequest.tell` must be able to answer later. Viewers have no session to count the wait against. |
| FIX's `RequestReader`, `QuoteReader`, `SecurityLists` and `SecurityStatuses` | The refusal is written from the message while it is being read. It must be set aside as a request, as `InvalidRequests` does. |

The prototype was left out of the product, since it mends no request that names a symbol.

**Tests.** `LaggingSourceTest.anInstrumentThatWasJustListedIsNotCalledUnknown` and `anAccountThatWasJustGrantedIsNotCalledAnothers` are expected to fail.
