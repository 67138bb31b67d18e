# A session was never told of the bust of a fill that 0.4.0 withheld

**Found by** a model tester.

**How it showed.** A withdrawn account's order traded under 0.4.0, and the trade was busted after the upgrade. The session's CumQty went on counting it.

**Cause.** A bust says of each side whether its session heard the fill, and the matcher withholds the bust from one that didn't.

**Fix.** `desk bust` journals that both are to hear it. The matcher is unchanged, so old journals replay as they did.

**Test.** `UnheardFillTest.butOneThatIsMadeAfterTheUpgradeTellsBoth`.
