package halyard.check;

/** What a report or the feed said of the bust with a sequence number. */
record SeenBust(long sequence, long tradeSequence, int fillIndex, long price, long quantity) {}
