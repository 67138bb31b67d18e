package halyard.load;

/**
 * How far a run has come.
 *
 * @param outstanding rows that were sent and wait for their final answer
 * @param recent the latency of North's and South's acks since the last progress
 */
public record Progress(long elapsedNs, long offered, long acked, long rejected, long outstanding, Latency recent) {}
