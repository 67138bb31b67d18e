package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.book.risk.Quota;
import halyard.book.risk.WideSum;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl.Protect;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** Market-maker protection: which accounts' quotes in an instrument have traded too much, too fast. */
public final class Protections {
    public static final int MAX_SETTINGS = 100_000;

    private static final Comparator<Window> BY_ACCOUNT = Comparator.comparingInt(window -> window.setting.account());

    /** One account's setting and recent fills in one instrument. */
    private static final class Window {
        final Protect setting;

        /** Whose share it takes: the account's owner when it was set. */
        final int firm;

        /** Each fill's time, and then its quantity, which is negative for a sale. */
        LongArrayQueue fills = new LongArrayQueue();

        final WideSum volume = new WideSum();
        final WideSum net = new WideSum();
        final long settingHash;
        final long frozenUntilMicros;
        boolean isFilled;

        Window(Protect setting, int firm, long frozenUntilMicros) {
            this.setting = setting;
            this.firm = firm;
            this.frozenUntilMicros = frozenUntilMicros;
            settingHash = Hashing.hash(Hashing.hash(Hashing.hash(setting) + firm) + frozenUntilMicros) | 1;
        }

        long hash() {
            return settingHash * (1 + 2 * volume.low);
        }
    }

    private final Markets markets;
    private final Quota quota = new Quota(MAX_SETTINGS);
    private final Long2ObjectHashMap<Window> windows = new Long2ObjectHashMap<>();

    /** By the step or the uncross under way. */
    private final List<Window> filled = new ArrayList<>();

    /** How many freezes end at each time. Like the next, it only says when to journal the time, and is no part of the state. */
    private final TreeMap<Long, Integer> freezeEnds = new TreeMap<>();

    /** No fill counts in its window after this. */
    private long lastFillEndMicros;

    private long hash;

    public Protections(Markets markets) {
        this.markets = markets;
    }

    /** A new setting counts from nothing, and ends no freeze. Returns false if there is no room for it. */
    public boolean set(Protect setting, int firm) {
        Window old = windows.get(key(setting.instrument(), setting.account()));
        if (!hasRoomFor(setting, firm)) {
            return false;
        }
        if (old == null || !old.setting.equals(setting)) {
            removeIfIdle(restart(setting, firm, old == null ? 0 : old.frozenUntilMicros));
        }
        return true;
    }

    public boolean hasRoomFor(Protect setting, int firm) {
        return !setting.hasALimit()
                || windows.containsKey(key(setting.instrument(), setting.account()))
                || !quota.isUsedUpBy(SessionKey.of(firm, 0));
    }

    /** Once a minute it lets go of what has run out, which an account that quotes no more would else keep for ever. */
    public void onClockMovedFrom(long earlierMicros) {
        if (!windows.isEmpty()
                && earlierMicros / Protect.MAX_WINDOW_MICROS != markets.nowMicros() / Protect.MAX_WINDOW_MICROS) {
            for (Window window : List.copyOf(windows.values())) {
                if (dropOldFills(window) && window.fills.isEmpty()) {
                    window.fills = new LongArrayQueue();
                }
                removeIfIdle(window);
            }
        }
    }

    /** Keeps each fill's age, and what is left of each freeze. */
    public void shift(TimerShift shift, long micros) {
        lastFillEndMicros = 0;
        for (Window old : List.copyOf(windows.values())) {
            retime(old, shift.endOf(old.frozenUntilMicros, old.setting.freezeMicros()), -micros);
        }
    }

    /** When the next freeze ends or the last fill leaves its window. {@link Long#MAX_VALUE} if neither is to come. */
    public long nextEndMicros() {
        long nowMicros = markets.nowMicros();
        long freezeEndMicros = Objects.requireNonNullElse(freezeEnds.higherKey(nowMicros), Long.MAX_VALUE);
        return lastFillEndMicros > nowMicros ? Math.min(freezeEndMicros, lastFillEndMicros) : freezeEndMicros;
    }

    @Nullable
    public Protect settingOf(int instrument, int account) {
        Window window = windows.get(key(instrument, account));
        return window == null ? null : window.setting;
    }

    public void unfreeze(int instrument, int account) {
        Window old = windows.get(key(instrument, account));
        if (old != null) {
            removeIfIdle(retime(old, 0, 0));
        }
    }

    private Window retime(Window old, long frozenUntilMicros, long fillsEarlierMicros) {
        Window window = restart(old.setting, old.firm, frozenUntilMicros);
        while (!old.fills.isEmpty()) {
            add(window, old.fills.pollLong() - fillsEarlierMicros, old.fills.pollLong());
        }
        return window;
    }

    public boolean isFrozen(int instrument, int account) {

        Window window = windows.get(key(instrument, account));
        return window != null && markets.nowMicros() < window.frozenUntilMicros;
    }

    public void onQuoteFill(int instrument, int account, Side side, long quantity) {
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
    public void trip(IntArrayQueue tripped) {
        filled.sort(BY_ACCOUNT);
        long nowMicros = markets.nowMicros();
        for (int i = 0; i < filled.size(); i++) {
            Window window = filled.get(i);
            Protect setting = window.setting;
            window.isFilled = false;
            dropOldFills(window);
            if (window.volume.clamped() > setting.maxVolume() || Math.abs(window.net.clamped()) > setting.maxNet()) {
                restart(
                        setting,
                        window.firm,
                        setting.freezeMicros() == 0 ? Long.MAX_VALUE : nowMicros + setting.freezeMicros());
                tripped.addInt(setting.account());
            }
        }
        filled.clear();
    }

    public long hash() {
        return hash;
    }

    public void write(ByteWriter out) {
        out.writeVarLong(windows.size());
        for (Window window : windows.values()) {
            window.setting.write(out);
            out.writeVarLong(window.firm);
            out.writeVarLong(window.frozenUntilMicros);
            out.writeVarLong(window.fills.size() / 2);
            window.fills.forEachLong(word -> out.writeWord(word, Long.BYTES));
        }
    }

    public void read(ByteReader in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            Window window =
                    restart(Control.read(in, Protect.class), in.readVarInt() & SessionKey.MAX_FIRM, in.readVarLong());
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

    private Window restart(Protect setting, int firm, long frozenUntilMicros) {
        var window = new Window(setting, firm, frozenUntilMicros);
        Window old = windows.put(key(setting.instrument(), setting.account()), window);
        if (old != null) {
            count(old, -1);
        }
        count(window, 1);
        return window;
    }

    private void removeIfIdle(Window window) {
        if (!window.setting.hasALimit() && markets.nowMicros() >= window.frozenUntilMicros) {
            windows.remove(key(window.setting.instrument(), window.setting.account()));
            count(window, -1);
        }
    }

    private void count(Window window, int change) {
        quota.count(SessionKey.of(window.firm, 0), change);
        hash += change * window.hash();
        if (window.frozenUntilMicros != 0) {
            freezeEnds.merge(window.frozenUntilMicros, change, (had, more) -> had + more == 0 ? null : had + more);
        }
    }

    /** Returns whether there were any. */
    private boolean dropOldFills(Window window) {
        int before = window.fills.size();
        while (!window.fills.isEmpty()
                && markets.nowMicros() - window.fills.peekLong() >= window.setting.windowMicros()) {
            window.fills.pollLong();
            total(window, window.fills.pollLong(), -1);
        }
        return window.fills.size() < before;
    }

    private void add(Window window, long timeMicros, long bought) {
        window.fills.addLong(timeMicros);
        window.fills.addLong(bought);
        total(window, bought, 1);
        lastFillEndMicros = Math.max(lastFillEndMicros, timeMicros + window.setting.windowMicros());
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
