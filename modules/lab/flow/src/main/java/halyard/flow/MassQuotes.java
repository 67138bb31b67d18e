package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.venue.Instrument;
import java.util.List;
import java.util.SplittableRandom;

/** Takes nearly all rows for mass quotes. An account always quotes the same instruments, and most entries move both sides. */
final class MassQuotes implements Overlay {
    private static final int ENTRIES = 50;

    private final Traders traders;
    private final SplittableRandom random;
    private final List<Instrument> instruments;
    private final ClientId id = new ClientId();
    private int account;
    private long timeMicros;
    private int entriesLeft;

    MassQuotes(FlowScope scope, Traders traders, SplittableRandom random) {
        this.traders = traders;
        this.random = random;
        instruments = scope.instruments();
    }

    /** One row after each mass quote is left to trading. */
    @Override
    public boolean takes(FlowRow row) {
        Action quote = row.action;
        if (entriesLeft == 0) {
            entriesLeft = Math.min(ENTRIES, instruments.size());
            timeMicros = row.timeMicros;
            account = traders.drawAccount();
            quote.account = account;
            traders.sign(row);
            id.set(quote.clientId);
            return false;
        }
        row.timeMicros = timeMicros;
        row.site = Traders.siteOf(account);
        quote.account = account;
        quote.instrument = instruments
                .get(Math.floorMod(account - entriesLeft--, instruments.size()))
                .id();
        quote.clientId.set(id);
        quote.refId.clear();
        long mid = Market.mid(quote.instrument, timeMicros);
        quote.setQuote(mid - random.nextLong(1, 9), 100, mid + random.nextLong(1, 9), 100);
        return true;
    }
}
