package halyard.client;

/**
 * The final ack of a {@link Quote}. Each side is an order of its own, and a side that was removed is {@code CANCELLED}. If the ID
 * was first used for another kind of action, both are that action's receipt.
 */
public record QuoteReceipt(Receipt bid, Receipt offer) {}
