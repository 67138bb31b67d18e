# A cancel missed its order by the ID of a replace that a new gateway had rejected

**Found by** the model that restored the eased tests. `ListingTest` had stopped starting a gateway of its own, and only added a port to a warm one.

**How it showed.** A gateway started while it reached no replica, and gave an HTTP replace 503. Once it was in touch, a cancel that named that replace got `reserved`, and the order stayed open.

**Cause.** Since keys are in the directory, such a gateway can't check any. Notes of failed requests are kept by firm, so a request with no firm left none. The same held for a key that was added during a cut.

**Fix.** The port keeps those amendments' chains by their key's digest (`UncheckedAmendments`). A later request with that key is read as if it had given the chain in `earlier_ids`.
Noting them once the key is known would date them too late, so that an ID which was reused meanwhile could lead to another order.

The first version did just that to a chain's oldest ID, which it dated by the later request. The simulator's text clients then replaced a wrong order, which had taken that ID meanwhile.
A chain now keeps the time at which it began.

**Cost.** Anyone can send such requests, so only the latest 4,096 are kept, and another key of the firm doesn't find them. After the first, each action at that port takes a shared lock.

**Test.** `ListingTest.aReplaceThatANewGatewayRejectedStillNamesItsOrder`, and the case after it.
