package halyard.shardprotocol;

/**
 * The program for whose sake a shard refuses a connection.
 *
 * @param startedEarlier it only has the higher number, so the refused program may ask for a higher still
 */
public record RivalProgram(long generation, boolean isConnected, boolean startedEarlier) {}
