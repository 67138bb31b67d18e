package halyard.engine.sequencer;

import halyard.book.weights.BookWeight;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * What {@link WorkRoom} charges in {@linkplain BookWeight#isPlain plain} books. Only an order that meets what rests there pays.
 * Unmatched orders are left out, since each can be used up only once, and their number has a bound of its own.
 */
final class PlainCharges {
    // For each instrument: the last round in which an order met its book, and that round's lots and charges.
    private static final int ROUND = 0;
    private static final int LOTS = 1;
    private static final int CHARGED = 2;
    private static final int WORDS = 3;

    private double[] byInstrument = {};
    private long round = 1;

    void beginRound() {
        round++;
    }

    /** A round pays for a book only once, however many of its orders could take it all. */
    long chargeFor(Action action, BookWeight book, boolean isSent) {
        long lots = action.hasPrice() ? lotsThatMeet(action, book) : 0;
        if (lots == 0) {
            return 0;
        }
        int at = find(action.instrument);
        double allLots = byInstrument[at + LOTS] + (double) lots;
        long charge = Math.max(0, book.workOf(allLots, 0, false) - (long) byInstrument[at + CHARGED]);
        if (isSent) {
            byInstrument[at + LOTS] = allLots;
            byInstrument[at + CHARGED] += (double) charge;
        }
        return charge;
    }

    private static long lotsThatMeet(Action action, BookWeight book) {
        if (action.kind == ActionKind.REPLACE) { // It doesn't say its order's side.
            return book.isMetBy(Side.BUY, action.price) || book.isMetBy(Side.SELL, action.price) ? action.quantity : 0;
        }
        long lots = book.isMetBy(action.side, action.price) ? action.quantity : 0;
        boolean offerMeets = action.isQuote() && book.isMetBy(Side.SELL, action.terms().offerPrice);
        return offerMeets ? lots + action.terms().offerQuantity : lots;
    }

    private int find(int instrument) {
        int at = instrument * WORDS;
        if (at >= byInstrument.length) {
            byInstrument = Arrays.copyOf(byInstrument, WORDS * BitUtil.findNextPositivePowerOfTwo(instrument + 1));
        }
        if (byInstrument[at + ROUND] != (double) round) {
            byInstrument[at + ROUND] = (double) round;
            byInstrument[at + LOTS] = 0;
            byInstrument[at + CHARGED] = 0;
        }
        return at;
    }
}
