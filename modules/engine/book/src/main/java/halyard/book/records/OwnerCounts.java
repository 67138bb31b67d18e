package halyard.book.records;

import halyard.orders.SessionKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Tells at most how many orders an owner has resting, from counters that are few enough to stay in the cache. Accounts
 * are too many, so an account is counted as any firm that has used the like.
 */
public final class OwnerCounts {

    private final FirmOrderCounts byFirm = new FirmOrderCounts();
    private final BitSet firmsSeen = new BitSet();
    /** For each firm, the lowest and the highest account that it has had an order for. */
    private int[] spans = {};

    public FirmOrderCounts byFirm() {
        return byFirm;
    }

    public void add(int account, int session) {
        byFirm.count(session, 1);
        int firm = SessionKey.firm(session);
        if (2 * firm >= spans.length || account < spans[2 * firm] || account > spans[2 * firm + 1]) {
            widen(firm, account);
        }
    }

    public void remove(int session) {
        byFirm.count(session, -1);
    }

    /** Gives each firm that may have an order for an account in this range. */
    public void forEachFirmOf(int firstAccount, int lastAccount, IntConsumer consumer) {
        for (int firm = firmsSeen.nextSetBit(0); firm >= 0; firm = firmsSeen.nextSetBit(firm + 1)) {
            if (firstAccount <= spans[2 * firm + 1] && lastAccount >= spans[2 * firm]) {
                consumer.accept(firm);
            }
        }
    }

    private void widen(int firm, int account) {
        if (2 * firm >= spans.length) {
            spans = Arrays.copyOf(spans, 4 * firm + 2);
        }
        spans[2 * firm] = firmsSeen.get(firm) ? Math.min(account, spans[2 * firm]) : account;
        spans[2 * firm + 1] = Math.max(account, spans[2 * firm + 1]);
        firmsSeen.set(firm);
    }
}
