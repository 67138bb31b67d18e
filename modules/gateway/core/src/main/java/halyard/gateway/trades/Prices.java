package halyard.gateway.trades;

/** The first, highest, lowest and last price of some trades. */
public record Prices(long open, long high, long low, long close) {
    public static final Prices NONE = of(0);

    static Prices of(long price) {
        return new Prices(price, price, price, price);
    }

    boolean has(long price) {
        return price == open || price == high || price == low || price == close;
    }

    Prices followedBy(Prices next) {
        if (open == 0 || next.open == 0) {
            return open == 0 ? next : this;
        }
        if (next.close == close && next.high <= high && next.low >= low) {
            return this; // So are most trades, and each is added to two candles.
        }
        return new Prices(open, Math.max(high, next.high), Math.min(low, next.low), next.close);
    }
}
