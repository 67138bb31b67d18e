package halyard.gateway.feed;

/**
 * The end of what readers may read of a shard's log.
 *
 * @param position all up to here is in the log
 * @param definitions how many of the shard's a reader must have heard, to know every instrument that it meets
 */
record LogHead(LogChunk chunk, int count, long position, int definitions) {}
