# A firm on many workers could hold more unfinished input than its gateway had memory

**Found by** a model that read [the design](../worker-pools.md#limits). It was not shown on real processes.

**How it shows.** A firm may keep an eighth of the heap on each thread, and its binary sessions spread over up to 16.

**Cause.** Each thread counted alone.

**Fix.** The threads also keep a total for each firm. Past a quarter of the heap, a thread lets it keep only 1 MiB.

Queries, mass cancels, repeats and notes are still counted by each thread. Each thread has its own room for them, so what a firm takes on one leaves others no less on the next.

**Cost.** An atomic addition when a socket's unfinished input is over 2 KiB and changes.

**Test.** `ShareTest.whatItKeepsOnOtherLoopsCountsToo`.
