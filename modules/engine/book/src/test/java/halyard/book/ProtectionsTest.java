package halyard.book;

import static halyard.orders.MarketControl.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.markets.Protections;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.FirmRequest;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.TimeInForce;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How firms share a shard's room for protections. */
class ProtectionsTest {
    private static final StepListener IGNORE = fill -> {};
    private static final long WINDOW_MICROS = MarketControl.Protect.MAX_WINDOW_MICROS;
    private static final int SHARE = Protections.MAX_SETTINGS * 3 / 4;
    private static final int OTHERS_ACCOUNT = 200_000;

    private final ExpandableArrayBuffer checkpoint = new ExpandableArrayBuffer();
    private Books books = new Books(1);

    @BeforeEach
    void defineFirms() {
        Directory directory = books.rules().definitions().directory();
        directory.append(new DirectoryChange.Grant(new Setting.Accounts(1, "one", 1, OTHERS_ACCOUNT - 1)));
        directory.append(new DirectoryChange.Grant(new Setting.Accounts(2, "two", OTHERS_ACCOUNT, OTHERS_ACCOUNT)));
    }

    @Test
    void aFirmLeavesAQuarterToTheOthersAndGetsBackWhatItRemoves() {
        int taken = 0;
        while (protect(1, taken + 1, 5)) {
            taken++;
        }
        assertThat(taken).isEqualTo(SHARE);

        long hash = books.stateHash();
        int length = writeCheckpoint();
        books = new Books(2);
        books.readMarkets(new ByteReader().wrap(checkpoint, 0, length));
        defineFirms();

        assertThat(books.stateHash()).isEqualTo(hash);
        assertThat(protect(1, SHARE + 1, 5)).isFalse();
        assertThat(protect(1, 1, 6)).as("a change").isTrue();
        assertThat(protect(1, 1, UNLIMITED)).isTrue();
        assertThat(protect(1, SHARE + 1, 5)).as("after a removal").isTrue();
        assertThat(protect(2, OTHERS_ACCOUNT, 5)).as("of another firm").isTrue();
    }

    @Test
    void aFirmsBlockShowsAsTheOperators() {
        books.apply(new Setting.Block(1, true), IGNORE);

        assertThat(books.riskOf(1, 1, 1, 1).byOperator().isBlocked()).isTrue();
        assertThat(books.riskOf(1, 1, 1, 1).byFirm().isBlocked()).isFalse();
        assertThat(books.riskOf(2, OTHERS_ACCOUNT, 1, 1).byOperator().isBlocked())
                .isFalse();
    }

    @Test
    void aRemovalEndsNoFreeze() {
        protect(1, 1, 5);
        fillAQuote(6);

        protect(1, 1, UNLIMITED);
        assertThat(books.riskOf(1, 1, 1, 1).isFrozen()).isTrue();

        books.apply(new MarketControl.Unfreeze(1, 1), 1, IGNORE);
        assertThat(books.riskOf(1, 1, 1, 1).protection()).isNull();
    }

    @Test
    void theFillsOfAnAccountThatQuotesNoMoreAreNotKept() {
        books.setClock(100 * WINDOW_MICROS);
        protect(1, 1, 5);
        fillAQuote(1);
        int withTheFill = writeCheckpoint();

        books.setClock(102 * WINDOW_MICROS);

        assertThat(writeCheckpoint()).isLessThan(withTheFill);
    }

    private boolean protect(int firm, int account, long most) {
        var setting = new MarketControl.Protect(1, account, WINDOW_MICROS, most, most, 0);
        FirmRequest.Verdict verdict = books.verdictOn(new FirmRequest(firm, ClientId.of("id"), setting));
        books.apply(setting, 1, IGNORE);
        return verdict == FirmRequest.Verdict.DONE;
    }

    private void fillAQuote(long quantity) {
        var quote = new Action();
        quote.account = 1;
        quote.instrument = 1;
        quote.clientId.setText("quote");
        quote.setQuote(90, 10, 100, 10);
        books.apply(quote, new Result(), IGNORE);
        new TestMarket(books).buy(2, "buy", 100, quantity, TimeInForce.IOC);
    }

    private int writeCheckpoint() {
        ByteWriter out = new ByteWriter().wrap(checkpoint, 0);
        books.writeMarkets(out);
        return out.offset();
    }
}
