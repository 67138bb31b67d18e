# A depth showed half of an acked action

**Found by** the model tester of clients.

**How it showed.** Just after an order set off 10,000 stops, `GET /v1/depth` gave an empty book under that order's position. A plain quote could show only its bid.

**Cause.** The view took the end of an update for the end of its position, which can have many.

**Fix.** A view is whole only once the feed's own position has reached its last update. Books are polled at the end of a turn, as the views of trades were.

**Cost.** None.

**Test.** `BookViewTest`.
