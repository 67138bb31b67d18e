# A protection with a window of 0 was accepted, and never tripped

**Found by** the model tester of the market.

**How it showed.** With `window_ms` 0 and limits of 5, three fills of 300 left the quote open.

**Cause.** No fill is younger than an empty window, not even the present one.

**Fix.** `RiskChange`, which every interface goes through, refuses a limit without a window. A removal still needs none.

**Cost.** A program that sent such a setting now gets `invalid`. One that 0.3.0 stored stays as it is, and the changelog says to replace it.

**Test.** `ZeroWindowTest`.
