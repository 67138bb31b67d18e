# A quiet stream came seconds late through ordinary HTTP clients

**Found by** the model tester of public tools.

**How it showed.** Python's `requests` gave each price 5 to 8 s late, and nginx passed nothing on.

**Cause.** An endless body had no chunks, so readers waited to fill a buffer.

**Fix.** Market and clearing streams have `X-Accel-Buffering: no`, and are chunked if an HTTP/1.1 request has `Accept-Encoding`, as those of buffering libraries do.

**Failed attempt.** Chunks for every HTTP/1.1 request broke programs that read lines from a bare socket, the testers' among them.

**Cost.** A library that buffers and sends no such header must be given one.

**Test.** `ViewersTest.theSameComesAsServerSentEvents`.
