package halyard.orders;

/**
 * Where a trip of protection last took an account's quotes on a shard. It stops those that were still on their way then. Only checkpoints
 * hold one, from {@link FeatureLevel#STORED_TRIPS}.
 *
 * @param trippedInstrument is left to its own freeze, which the firm may have made short
 */
public record QuoteFence(int account, int trippedInstrument, long position) implements Control {
    public static final int ON_ANOTHER_SHARD = 0;

    public boolean stops(Action quote) {
        long unheardFrom = quote.terms().unheardFrom;
        return unheardFrom != 0 && unheardFrom <= position && quote.instrument != trippedInstrument;
    }
}
