package halyard.book;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl.Protect;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** Market-maker protection: which accounts' quotes in an instrument have traded too much, too fast. */
final class Protections {
    static final int MAX_SETTINGS = 100_000;

    private static final Comparator<Window> BY_ACCOUNT = Comparator.comparingInt(window -> window.setting.account());

    /** One account's setting and recent fills in one instrument. */
    private static final class Window {
        final Protect setting;

        /** Each fill's time, and then its quantity, which is negative for a sale. */
        final LongArrayQueue fills = new LongArrayQueue();

        final WideSum volume = new WideSum();
        final WideSum net = new WideSum();
        final long settingHash;
        final long frozenUntilMicros;
        boolean isFilled;

        Window(Protect setting, long frozenUntilMicros) {
            this.setting = setting;
            this.frozenUntilMicros = frozenUntilMicros;
            settingHash = Hashing.hash(Hashing.hash(setting) + frozenUntilMicros) | 1;
        }

        long hash() {
            return settingHash * (1 + 2 * volume.low);
        }
    }

    private final Markets markets;
    private final Long2ObjectHashMap<Window> windows = new Long2ObjectHashMap<>();

    /** By the step or the uncross under way. */
    private final List<Window> filled = new ArrayList<>();

    private long hash;

    Protections(Markets markets) {
        this.markets = markets;
    }

    /** A new setting counts from nothing, and ends no freeze. Returns false if there is no room for it. */
    boolean set(Protect setting) {
        Window old = windows.get(key(setting.instrument(), setting.account()));
        if (!hasRoomFor(setting)) {
            return false;
        }
        if (old == null || !old.setting.equals(setting)) {
            restart(setting, old == null ? 0 : old.frozenUntilMicros);
        }
        return true;
    }

    boolean hasRoomFor(Protect setting) {
        return windows.size() < MAX_SETTINGS || windows.containsKey(key(setting.instrument(), setting.account()));
    }

    @Nullable
    Protect settingOf(int instrument, int account) {
        Window window = windows.get(key(instrument, account));
        return window == null ? null : window.setting;
    }

    void unfreeze(int instrument, int account) {
        Window old = windows.get(key(instrument, account));
        if (old != null) {
            Window window = restart(old.setting, 0);
            while (!old.fills.isEmpty()) {
                add(window, old.fills.pollLong(), old.fills.pollLong());
            }
        }
    }

    boolean isFrozen(int instrument, int account) {
        Window window = windows.get(key(instrument, account));
        return window != null && markets.nowMicros() < window.frozenUntilMicros;
    }

    void onQuoteFill(int instrument, int account, Side side, long quantity) {
        Window window = windows.get(key(instrument, account));
        if (window != null) {
            add(window, markets.nowMicros(), side == Side.BUY ? quantity : -quantity);
            if (!window.isFilled) {
                window.isFilled = true;
                filled.add(window);
            }
        }
    }

    /** Freezes the accounts that the latest fills have taken over a limit, and adds them to a queue, lowest first. */
    void trip(IntArrayQueue tripped) {
        filled.sort(BY_ACCOUNT);
        long nowMicros = markets.nowMicros();
        for (int i = 0; i < filled.size(); i++) {
            Window window = filled.get(i);
            Protect setting = window.setting;
            window.isFilled = false;
            while (!window.fills.isEmpty() && nowMicros - window.fills.peekLong() >= setting.windowMicros()) {
                window.fills.pollLong();
                total(window, window.fills.pollLong(), -1);
            }
            if (window.volume.clamped() > setting.maxVolume() || Math.abs(window.net.clamped()) > setting.maxNet()) {
                restart(setting, setting.freezeMicros() == 0 ? Long.MAX_VALUE : nowMicros + setting.freezeMicros());
                tripped.addInt(setting.account());
            }
        }
        filled.clear();
    }

    long hash() {
        return hash;
    }

    void write(ByteWriter out) {
        out.writeVarLong(windows.size());
        for (Window window : windows.values()) {
            window.setting.write(out);
            out.writeVarLong(window.frozenUntilMicros);
            out.writeVarLong(window.fills.size() / 2);
            window.fills.forEachLong(word -> out.writeWord(word, Long.BYTES));
        }
    }

    void read(ByteReader in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            Window window = restart(Control.read(in, Protect.class), in.readVarLong());
            for (int fills = in.readVarInt(); fills > 0; fills--) {
                add(window, readWord(in), readWord(in));
            }
        }
    }

    private static long readWord(ByteReader in) {
        long word = in.readWord(Long.BYTES);
        if (word == LongArrayQueue.DEFAULT_NULL_VALUE) {
            throw new MalformedDataException("a quote's fill is impossible");
        }
        return word;
    }

    private Window restart(Protect setting, long frozenUntilMicros) {
        var window = new Window(setting, frozenUntilMicros);
        Window old = windows.put(key(setting.instrument(), setting.account()), window);
        hash += window.hash() - (old == null ? 0 : old.hash());
        return window;
    }

    private void add(Window window, long timeMicros, long bought) {
        window.fills.addLong(timeMicros);
        window.fills.addLong(bought);
        total(window, bought, 1);
    }

    private void total(Window window, long bought, int sign) {
        hash -= window.hash();
        window.volume.add(sign * Math.abs(bought));
        window.net.add(sign * bought);
        hash += window.hash();
    }

    private static long key(int instrument, int account) {
        return (long) account << Integer.SIZE | instrument;
    }
}
