package halyard.referencebook;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;

/** Market-maker protection in one instrument: which accounts' quotes have traded too much, too fast (Q4, Q5). */
final class Protection {
    /** A sale has a negative quantity. */
    private record QuoteFill(long timeMicros, BigInteger quantity) {}

    /** One account's recent fills. */
    private static final class Window {
        final Input.Protect setting;
        final Queue<QuoteFill> fills = new ArrayDeque<>();
        BigInteger volume = BigInteger.ZERO;
        BigInteger net = BigInteger.ZERO;

        Window(Input.Protect setting) {
            this.setting = setting;
        }

        void add(QuoteFill fill) {
            fills.add(fill);
            volume = volume.add(fill.quantity.abs());
            net = net.add(fill.quantity);
        }

        void dropOldFills(long nowMicros) {
            while (!fills.isEmpty() && nowMicros - fills.element().timeMicros >= setting.windowMicros()) {
                BigInteger quantity = fills.remove().quantity;
                volume = volume.subtract(quantity.abs());
                net = net.subtract(quantity);
            }
        }

        boolean isOverALimit() {
            return isOver(volume, setting.maxVolume()) || isOver(net.abs(), setting.maxNet());
        }

        private static boolean isOver(BigInteger total, long limit) {
            return limit != Input.UNLIMITED && total.compareTo(BigInteger.valueOf(limit)) > 0;
        }
    }

    private final Map<Integer, Window> windows = new HashMap<>();
    private final Map<Integer, Long> frozenUntilMicros = new HashMap<>();

    /** A new setting counts from nothing. It ends no freeze. */
    void set(Input.Protect setting) {
        Window old = windows.get(setting.account());
        if (old == null || !old.setting.equals(setting)) {
            windows.put(setting.account(), new Window(setting));
        }
    }

    void unfreeze(int account) {
        frozenUntilMicros.remove(account);
    }

    void onClockSet(long stepMicros) {
        frozenUntilMicros.replaceAll((account, until) -> until == Long.MAX_VALUE ? until : until + stepMicros);
        for (Window window : windows.values()) {
            for (int left = window.fills.size(); left > 0; left--) {
                QuoteFill fill = window.fills.remove();
                window.fills.add(new QuoteFill(fill.timeMicros + stepMicros, fill.quantity));
            }
        }
    }

    boolean isFrozen(int account, long nowMicros) {
        return nowMicros < frozenUntilMicros.getOrDefault(account, Long.MIN_VALUE);
    }

    /** Counts one match or uncross, and freezes the accounts that it takes over a limit. Returns them, lowest first. */
    List<Integer> count(List<Execution> trades, long nowMicros) {
        SortedMap<Integer, Window> filled = new TreeMap<>();
        for (Execution trade : trades) {
            countFill(trade.buyer(), trade.quantity(), nowMicros, filled);
            countFill(trade.seller(), -trade.quantity(), nowMicros, filled);
        }
        var tripped = new ArrayList<Integer>();
        filled.forEach((account, window) -> {
            window.dropOldFills(nowMicros);
            if (window.isOverALimit()) {
                long freezeMicros = window.setting.freezeMicros();
                frozenUntilMicros.put(account, freezeMicros == 0 ? Long.MAX_VALUE : nowMicros + freezeMicros);
                windows.put(account, new Window(window.setting));
                tripped.add(account);
            }
        });
        return tripped;
    }

    private void countFill(RestingOrder order, long quantity, long nowMicros, Map<Integer, Window> filled) {
        Window window = order.instructions().quote() ? windows.get(order.owner().account()) : null;
        if (window != null) {
            window.add(new QuoteFill(nowMicros, BigInteger.valueOf(quantity)));
            filled.put(order.owner().account(), window);
        }
    }
}
