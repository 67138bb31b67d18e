package halyard.gateway.orders;

/** A connection's lines in a shard's backlog. Nothing in the last passes what is in the others. */
record Lines(Lane.Line urgent, Lane.Line paced, Lane.Line orders, Demand.Source demand) {}
