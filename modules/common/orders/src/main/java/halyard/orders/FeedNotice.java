package halyard.orders;

/**
 * Public news of an instrument that changes no book. Like an update, it may share its position with more.
 *
 * @param sequence the instrument's last, since a notice takes none
 */
public record FeedNotice(long position, int epoch, long timeMicros, int instrument, long sequence, News news) {
    /** What a notice says. Volumes are unsigned. */
    public sealed interface News {}

    /** What an uncross would give now. If that is nothing, the price is 0 and it has the best limits, with 0 for none. */
    public record Indicative(long price, long demand, long supply, long bid, long offer) implements News {}

    /** What a call ended at. With no volume, it is the last price. A price of 0 withdraws it, after a bust or a missed close. The notice has the call's time. */
    public record OfficialPrice(CallKind kind, long price, long volume) implements News {}

    /** An operator has undone a trade. */
    public record Bust(TradeId trade, long price, long quantity) implements News {}

    /** The last price that busts have left, or 0. It is for the nodes' tickers: it has no sequence number, and no client gets it. */
    public record CorrectedLastPrice(long price) implements News {}

    public boolean isForClients() {
        return !(news instanceof CorrectedLastPrice);
    }

    /** The instrument is halted for good. */
    public record Delisting() implements News {}
}
