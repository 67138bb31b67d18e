package halyard.costs;

/** The threads whose work is counted together. The primary's are North's, so those count only in a venue of one shard. */
public enum Part {
    /** All threads of both gateways. */
    GATEWAYS,
    SEQUENCER,
    /** The standby's sequencer. */
    STANDBY,
    MATCHER,
    INDEXER,
    /** The primary's other threads, which write its logs and checkpoints. */
    HELPERS,
    /** Those that only repeat the primary's work. */
    UNCOUNTED
}
