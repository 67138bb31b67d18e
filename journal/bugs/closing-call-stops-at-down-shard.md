# With one shard down, `auction call --all` started no auction

**Found by** the model tester of the market.

**How it showed.** It said that nothing was changed, and the healthy shard traded on past the close.

**Cause.** The auction commands listed every shard's instruments before they changed any.

**Fix.** Each shard's instruments are chosen, changed and checked by themselves. A symbol that can't be looked up doesn't stop the others.

**Cost.** None.

**Test.** The auction commands in `OperatorCommandsTest`, with one shard out of reach.
