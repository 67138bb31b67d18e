package halyard.book;

import static halyard.orders.MarketControl.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MassTripTest {
    private static final StepListener IGNORE = fill -> {};
    private static final int ACCOUNTS = 20_000;

    private final Books books = new Books(1);

    @Test
    void aPullCostsOnlyTheAccountsOwnQuotes() {
        for (int account = 1; account <= ACCOUNTS; account++) {
            books.apply(new MarketControl.Protect(1, account, 1000, 0, UNLIMITED, 0), 1, IGNORE);
            for (int instrument : new int[] {1, account + 1}) {
                Action quote = action(account, instrument);
                quote.setQuote(90, 1, 100, 1);
                books.apply(quote, new Result(), IGNORE);
            }
        }
        Action sweep = action(ACCOUNTS + 1, 1);
        sweep.price = 100;
        sweep.quantity = ACCOUNTS;

        long startNs = cpuNs();
        books.apply(sweep, new Result(), IGNORE);

        assertThat(cpuNs() - startNs).isLessThan(3_000_000_000L);
        assertThat(books.openOrderCount()).isZero();
    }

    @Test
    void aPullFindsJustTheSidesThatRemainAfterAnyQuotes() {
        var random = new SplittableRandom(1);
        int[][] open = new int[4][6];
        for (int i = 0; i < 20_000; i++) {
            int account = random.nextInt(1, open.length);
            if (random.nextInt(12) == 0) {
                assertThat(books.cancelQuotes(account, MarketControl.EVERY, IGNORE))
                        .isEqualTo(Arrays.stream(open[account]).sum());
                Arrays.fill(open[account], 0);
            } else {
                Action quote = action(account, random.nextInt(1, open[account].length));
                int bid = random.nextInt(2);
                int offer = random.nextInt(2);
                quote.setQuote(random.nextInt(90, 93), bid, random.nextInt(100, 103), offer);
                books.apply(quote, new Result(), IGNORE);
                open[account][quote.instrument] = bid + offer;
            }
        }
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static Action action(int account, int instrument) {
        var action = new Action();
        action.session = SessionKey.of(1, 1);
        action.account = account;
        action.instrument = instrument;
        action.clientId.setText("a");
        return action;
    }
}
