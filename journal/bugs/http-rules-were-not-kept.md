# The HTTP servers broke smaller rules of RFC 9110 and RFC 9112

**Found by** a model's reading of both servers, after [two](readyz-ok-to-options.md) [finds](half-close-loses-answer.md) of that kind.

**Cause.** Each server took whatever Netty's decoder let through. That checks framing, and no more.

**Fix.** `HttpRules` holds the rules that the two share.

| request | was | is |
| --- | --- | --- |
| a whole URL as its target | 404 | served |
| two `Host` or `Authorization` headers, or a malformed host | served | 400 |
| a content coding; a transfer coding beside chunked | taken as plain | 415; 501 |
| an unknown `Expect`; an `If-Match` with a tag | the order was placed | 417; 412 |
| too long a line; HTTP/2.0 in it | 400; served | 414; 505 |
| `Expect: 100-continue` behind another request | no 100 | 100 in its turn |
| a HEAD that is refused | a body | none |
| an upgrade in HTTP/1.0 | 101 | 426 |
| a browser's preflight for public data | 405 | allowed |
| two requests at once on a `monitor` port | perhaps no answer | at least the first is answered |
| any | no `Date`; `Allow` without HEAD | both |

Two departures stay. A request with no `Host` is served, since no answer depends on it and working programs omit it. An unknown method gets 405 with `Allow`, which says more than 501.

**Cost.** Six header lookups a request, and 37 bytes an answer.

**Test.** `HttpRulesTest` and `HttpServerTest`.
