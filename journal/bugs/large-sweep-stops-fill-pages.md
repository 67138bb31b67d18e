# One large sweep stopped pages of fills for good

**Found by** the model tester of HTTP orders.

**How it showed.** An order made 200,000 fills. At a gateway whose own engine was down, each page of another firm's fills was empty, with `more` true and the same cursor.

**Cause.** A page ends after 1 s, and the next read the unfinished action from its start again.

**Fix.** A page that runs out of time keeps its reader for 10 s. The request that comes with its cursor takes it over. Any other request can have its place.

A cursor into the action lost, since reading on from there needs the action's running totals. So did a longer page, which only moves the limit.

**Cost.** Such a reader holds a session and up to one page, among its firm's eight on a thread. A client that waits over 10 s between pages gains nothing.

**Test.** `FillPagesTest`.
