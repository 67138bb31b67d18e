# A library called its own resend of a risk change or mass cancel a repeat

**Found by** the model tester of clients.

**How it showed.** A block or a mass cancel with a new ID lost its answer with its connection. The library resent it, and told the program that it was a repeat. It had taken effect, once.

**Cause.** An action carries a tag, by which a library knows its own attempt. Risk changes and mass cancels have none.

**First fix.** Where the Python library made the ID itself, it never reported a repeat. Denying every repeat after a lost answer would tell a program that reused an ID that its block is in force when it isn't.

**Fix.** Both now carry a tag, which is journaled, and the venue calls an answer a repeat only if the tags differ. See [the barrier](../barrier.md).

**Test.** `ResendOrderTest.aMassCancelAndARiskChangeKeepTheirTagsWhenResent`, and the simulator's `CallOrderTest`.
