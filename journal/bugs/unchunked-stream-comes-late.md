# A quiet stream came seconds late through ordinary HTTP clients

**Found by** the model tester of public tools.

**How it showed.** Python's `requests` gave each price 5 to 8 s late, and nginx passed nothing on.

**Cause.** An endless body had no chunks, so readers waited to fill a buffer.

**Fix.** Market and clearing streams are chunked, except for HTTP/1.0, and have `X-Accel-Buffering: no`.

**Cost.** A program that reads a stream from a raw socket must decode chunks, or ask in HTTP/1.0.

**Test.** `ViewersTest.theSameComesAsServerSentEvents`.
