# The console called delisted instruments halted, and they hid real halts

**Found by** the model tester of the manual.

**How it showed.** After six delistings, the header named those six as halted, "and 1 more".

**Cause.** Only the books knew of a delisting. A status had the state `halted`, and no other mark.

**Fix.** From level 7, a delisting leaves a definition, which every gateway learns. The raise adds those of earlier delistings. A status over HTTP or WebSocket then has `delisted: true`, and the console goes by that. `auction show` says `delisted` too.

**Rejected.** A fourth trading state, which released programs couldn't read.

**Cost.** The mark can follow the delisting by a moment. The binary protocol and FIX still say halted.

**Test.** `DelistingTest`, and "a delisting is no halt" in the console's `stale.test.js`.
