# An order that had been acked was then called unknown

**Found by** reading, in search of the cause of an overloaded run's wrong answers.

**How it showed.** At a full gateway, a session's reports are far behind. An order gets its `Ack`, and then `Unknown`. Resubmitting it does no harm, but a `Submit` is promised one answer.

**Cause.** Such a session is answered with copies, which wait in line behind its long repeats. The reports can catch up first. A copy that had waited 1.5 s was still replaced by `Unknown`.

**Fix.** If the attempt's own report has gone meanwhile, the copy is just dropped. A client that gave `startedMicros` was told by `Earlier` that the report is no answer, so it still gets `Unknown`.

**Test.** `ReportPassesCopyTest`.
