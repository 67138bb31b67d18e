package halyard.gateway.uplink;

/**
 * What a question about an order adds when it is for a bust's report.
 *
 * @param orderId tells a quote's sides apart
 * @param sequence the bust's, to leave later ones out of an ended order, or {@link #NOW}
 */
public record BustLookup(long orderId, long sequence) {
    /** The only value that a replica takes before {@link halyard.orders.FeatureLevel#DESCRIBED_BUSTS}. */
    public static final long NOW = Long.MAX_VALUE;
}
