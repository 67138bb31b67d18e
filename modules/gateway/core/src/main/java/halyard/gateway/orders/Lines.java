package halyard.gateway.orders;

/** A connection's two lines in a shard's backlog. Nothing in the second passes what is in the first. */
record Lines(Lane.Line urgent, Lane.Line orders, Demand.Source demand) {}
