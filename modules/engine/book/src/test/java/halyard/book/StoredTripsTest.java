package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CallKind;
import halyard.orders.CommandStep;
import halyard.orders.FeatureLevel;
import halyard.orders.HistoryCut;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.PullQuotes;
import halyard.orders.Notice.Freeze;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.TradingState;
import java.util.TreeMap;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class StoredTripsTest {
    @Test
    void aCheckpointKeepsEachAccountsLatestTripAndEachShardsLastPull() {
        Books books = new Books(1);
        books.trips().next(1, 1, 7);
        books.trips().next(1, 2, 8);
        books.trips().next(1, 3, 7);
        books.trips().obey(new PullQuotes(9, 1, 5));
        Books loaded = reloaded(books);

        assertThat(loaded.trips().after(0, 9))
                .containsExactly(new PullQuotes(9, 1, 5), new Freeze(1, 2, 8, 2), new Freeze(1, 3, 7, 3));
        assertThat(loaded.trips().obey(new PullQuotes(9, 1, 5))).isFalse();
        assertThat(loaded.trips().obey(new PullQuotes(9, 2, 5))).isTrue();
    }

    @Test
    void aQuoteThatWasOnItsWayIsRefusedAfterACheckpointToo() {
        var books = new Books(1);
        books.apply(new PullQuotes(9, 1, 5), 40, fill -> {});
        Books loaded = reloaded(books);

        assertThat(outcomeOfAQuote(loaded, 9, 40)).isEqualTo(Outcome.REFUSED_FROZEN);
        assertThat(outcomeOfAQuote(loaded, 9, 41)).isEqualTo(Outcome.RESTED);
        assertThat(outcomeOfAQuote(loaded, 8, 40)).isEqualTo(Outcome.RESTED);
    }

    @Test
    void anUncrossByNameFencesAtItsOwnPosition() {
        // A replica that has just loaded a checkpoint knows no earlier one.
        assertThat(hashAfterAnUncrossTrips(0)).isEqualTo(hashAfterAnUncrossTrips(39));
    }

    @Test
    void aResumedShardUsesNoNumberOfItsLostHistory() {
        long lost = new Books(1).trips().next(1, 1, 7).trip();
        Books resumed = new Books(1);
        resumed.rules().apply(new HistoryCut(1, 0, 0, 0, 0, new TreeMap<>(), false));

        assertThat(resumed.trips().next(1, 1, 7).trip()).isGreaterThan(lost);
    }

    @Test
    void nothingIsStoredBeforeTheRaise() {
        var books = new Books(1);
        books.rules().setFeatureLevel(FeatureLevel.STORED_TRIPS - 1);

        assertThat(books.trips().next(1, 1, 7).trip()).isZero();
        assertThat(books.stateHash()).isEqualTo(new Books(1).stateHash());
    }

    private static long hashAfterAnUncrossTrips(long earlierPosition) {
        var books = new Books(1);
        books.apply(new MarketControl.Protect(1, 9, 1_000_000, 5, MarketControl.UNLIMITED, 1_000_000), 1, fill -> {});
        books.apply(new MarketControl.StartCall(1, CallKind.OPENING, 0, TradingState.OPEN, false), 2, fill -> {});
        outcomeOfAQuote(books, 9, 3);
        new TestMarket(books).sell(8, "takes", 90, 10);
        books.setPosition(earlierPosition);
        books.applyOnce(new CommandStep(1, 0, 1, new MarketControl.Uncross(1)), 40, fill -> {});
        return books.stateHash();
    }

    private static Books reloaded(Books books) {
        var bytes = new ExpandableArrayBuffer();
        ByteWriter out = new ByteWriter().wrap(bytes, 0);
        books.writeMarkets(out);
        Books loaded = new Books(1);
        loaded.readMarkets(new ByteReader().wrap(bytes, 0, out.offset()));
        assertThat(loaded.stateHash()).isEqualTo(books.stateHash());
        return loaded;
    }

    private static Outcome outcomeOfAQuote(Books books, int account, long unheardFrom) {
        var quote = new Action();
        quote.account = account;
        quote.instrument = 1;
        quote.clientId.setText("quote-" + unheardFrom);
        quote.setQuote(90, 10, 100, 10);
        quote.setUnheardFrom(unheardFrom);
        var result = new Result();
        books.apply(quote, result, fill -> {});
        return result.outcome;
    }
}
