# JSON and FIX clients of 0.2.0 got codes that they didn't know

**Found by** a model, by reading. No release had it.

**How it showed.** A plain order could get `refused_risk` or `refused_phase`, and be cancelled with the cause `operator`. The `/openapi.json` of 0.2.0 lists every outcome, cancel cause, reject cause and
order status as an enum, and a client generated from it may refuse any other. Its FIX page lists the four cancel causes.

**Cause.** Only the binary protocol has a version, so only it gave an older client the nearest code that it knows.

| option | verdict |
| --- | --- |
| An upgrade step, as at first. | An operator's risk limit would break a firm that had changed nothing. |
| Exact codes only for orders with new terms. | A drop copy of 0.2.0 reads those too. |
| **A second field for the exact code.** | Chosen for JSON, whose answers were open to more fields, and where HTTP has no logon. It is `exact_outcome` and the like, and is there only when it differs. |
| **Ask at the logon.** | Chosen for FIX, as ExactCodes (20037). An engine that validates would drop a report with a tag that its dictionary lacks. |

**Cost.** A new program reads two fields, or sets one tag. The Python library does it for acks and statuses. Messages that 0.2.0 didn't have keep the exact outcome.

**Tests.** `TextMarketTest` and `DescriptionTest`.
