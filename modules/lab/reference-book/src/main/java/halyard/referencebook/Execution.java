package halyard.referencebook;

/** A trade, named by its step's sequence number and its index among that step's fills, from 0. */
public record Execution(long sequence, int index, long price, long quantity, RestingOrder buyer, RestingOrder seller) {}
