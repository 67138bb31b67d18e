package halyard.gateway.session;

/** A barrier's answer: the positions of its connection's generation, and of its program's first. */
public record PassedBarrier(int shard, int era, long position, long programPosition) {}
