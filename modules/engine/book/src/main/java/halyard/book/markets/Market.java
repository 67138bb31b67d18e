package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.book.records.Book;
import halyard.book.risk.Quota;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CallKind;
import halyard.orders.Control;
import halyard.orders.Corridor;
import halyard.orders.EncodedLists;
import halyard.orders.MarketControl;
import halyard.orders.MarketPhase;
import halyard.orders.Notice;
import halyard.orders.TradingPhase;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** What an instrument has beyond its book, once it has had a {@link MarketControl} or an order with terms. */
public final class Market {
    /** A call's random extra is up to a quarter of its minimum, and at most this. */
    private static final long MAX_EXTRA_MICROS = TimeUnit.SECONDS.toMicros(30);

    // One entry may trigger, expire or fill all of these, and must end well before the shard is taken for stalled.
    static final int MAX_STOPS = 200_000;
    static final int MAX_EXPIRING = 200_000;
    static final int MAX_HIDDEN_PEAKS = 400_000;

    public static final long UNPUBLISHED = Long.MAX_VALUE;

    private static final long BASIS_POINTS = 10_000;

    // What a checkpoint has of calls. Before level 7, only the first.
    private static final int HAS_REQUEST = 1;
    private static final int HAS_FINISHED = 2;
    private static final int HAS_LAPSED = 4;
    private static final int HAS_UNFINISHED = 8;
    private static final int HAS_MISSED_CLOSE = 16;

    /** 0 in the one that stands for every plain instrument, and never changes. */
    public final int instrument;

    public TradingPhase phase = TradingPhase.CONTINUOUS;
    public boolean isHeldByBand;

    /** Null unless the call under way is an operator's. */
    public MarketControl.@Nullable StartCall request;

    /** The opening or closing call that has left the instrument as it is. An equal one is a command that was run again. */
    public MarketControl.@Nullable StartCall finished;

    public final UnfinishedCommands unfinished = new UnfinishedCommands();

    /** The call under way was to close a day that has ended. */
    public boolean hasLapsed;

    /** The last day ended amid its closing call, and no other has given a price since. */
    public boolean hasMissedClose;

    /** Counts the times that a call's time has begun. */
    public long draw;

    public boolean isDrawn;
    public long minimumMicros;
    public long endMicros;
    public long interruptionMicros = TimeUnit.MINUTES.toMicros(2);
    public final long[] widths = new long[Corridor.values().length];
    public final Map<CallKind, Notice.OfficialPrice> officialPrices = new EnumMap<>(CallKind.class);

    // Of the last indicative price.
    public long nextIndicativeMicros;
    public long indicatedSequence = UNPUBLISHED;
    public long indicatedLastPrice;

    public boolean isDelisted;
    public boolean owesStateChange;
    private long lastPriority;

    // These follow from the open orders.
    public final Quota stops = new Quota(MAX_STOPS);
    public final Quota expiring = new Quota(MAX_EXPIRING);
    public final Quota hiddenPeaks = new Quota(MAX_HIDDEN_PEAKS);
    public final Expiries expiries = new Expiries();
    public IntHashSet auctionOnly = new IntHashSet();

    public Market(int instrument) {
        this.instrument = instrument;
    }

    public boolean isPlain() {
        return instrument == 0;
    }

    public long maxExtraMicros() {
        return Math.min(MAX_EXTRA_MICROS, minimumMicros / 4);
    }

    public boolean isInCall() {
        return phase != TradingPhase.CONTINUOUS;
    }

    /** Whether a corridor, and no operator, began the call under way. */
    public boolean isInterrupted() {
        return request == null && isInCall() && phase != TradingPhase.CALL;
    }

    public TradingPhase shownPhase() {
        return isHeldByBand ? TradingPhase.HELD : phase;
    }

    public MarketPhase publicPhase() {
        return MarketPhase.of(shownPhase(), callKind());
    }

    public CallKind callKind() {
        return request == null ? CallKind.REOPENING : request.kind();
    }

    /** The step's sequence number, unless an iceberg's new peak has taken that. */
    public long takePriority(long sequence) {
        if (isPlain()) {
            return sequence;
        }
        lastPriority = Math.max(sequence, lastPriority + 1);
        return lastPriority;
    }

    /** The lowest price that trades without an interruption. */
    public long lowestInCorridors(long book) {
        long last = Book.lastPrice(book);
        long reference = Book.staticReference(book);
        return Math.max(last - reach(Corridor.DYNAMIC, last), reference - reach(Corridor.STATIC, reference));
    }

    public long highestInCorridors(long book) {
        long last = Book.lastPrice(book);
        long reference = Book.staticReference(book);
        return Math.min(last + reach(Corridor.DYNAMIC, last), reference + reach(Corridor.STATIC, reference));
    }

    /** How far from its reference a corridor goes. The product is split so that it stays exact. */
    public long reach(Corridor corridor, long reference) {
        long width = widths[corridor.ordinal()];
        long whole = reference / BASIS_POINTS * width;
        boolean holdsAll = reference == 0
                || width == 0
                || Math.multiplyHigh(reference / BASIS_POINTS, width) != 0
                || Long.compareUnsigned(whole, Action.MAX_PRICE) > 0;
        return holdsAll ? Action.MAX_PRICE : whole + reference % BASIS_POINTS * width / BASIS_POINTS;
    }

    long hash() {
        long hash = instrument
                + Arrays.hashCode(widths)
                + (finished == null ? 0 : Hashing.hash(finished))
                + (hasLapsed ? HAS_LAPSED : 0)
                + (hasMissedClose ? HAS_MISSED_CLOSE : 0)
                + unfinished.hash()
                + (request == null
                        ? 0
                        : Hashing.hash(
                                request.kind().ordinal() * 3L + request.after().ordinal()));
        for (long field : fields()) {
            hash = Hashing.hash(hash + field);
        }
        for (Notice.OfficialPrice official : officialPrices.values()) {
            hash = Hashing.hash(hash + official.price()) + official.volume();
        }
        return hash;
    }

    void write(ByteWriter out) {
        for (long field : fields()) {
            out.writeVarLong(field);
        }
        for (long width : widths) {
            out.writeVarLong(width);
        }
        out.writeVarLong((request == null ? 0 : HAS_REQUEST)
                | (finished == null ? 0 : HAS_FINISHED)
                | (hasLapsed ? HAS_LAPSED : 0)
                | (hasMissedClose ? HAS_MISSED_CLOSE : 0)
                | (unfinished.isEmpty() ? 0 : HAS_UNFINISHED));
        if (!unfinished.isEmpty()) {
            unfinished.write(out);
        }
        Stream.of(request, finished).filter(Objects::nonNull).forEach(call -> call.write(out));
        EncodedLists.writeCounted(officialPrices.values(), Control::write, out);
    }

    public void read(ByteReader in) {
        phase = ByteReader.constant(TradingPhase.values(), in.readVarInt());
        isHeldByBand = in.readVarInt() != 0;
        draw = in.readVarLong();
        isDrawn = in.readVarInt() != 0;
        minimumMicros = in.readVarLong();
        endMicros = in.readVarLong();
        interruptionMicros = in.readVarLong();
        nextIndicativeMicros = in.readVarLong();
        indicatedSequence = in.readVarLong();
        indicatedLastPrice = in.readVarLong();
        isDelisted = in.readVarInt() != 0;
        owesStateChange = in.readVarInt() != 0;
        lastPriority = in.readVarLong();
        Arrays.setAll(widths, corridor -> in.readVarLong());
        int calls = in.readVarInt();
        if ((calls & HAS_UNFINISHED) != 0) {
            unfinished.read(in);
        }
        request = (calls & HAS_REQUEST) == 0 ? null : Control.read(in, MarketControl.StartCall.class);
        finished = (calls & HAS_FINISHED) == 0 ? null : Control.read(in, MarketControl.StartCall.class);
        hasLapsed = (calls & HAS_LAPSED) != 0;
        hasMissedClose = (calls & HAS_MISSED_CLOSE) != 0;
        EncodedLists.readCounted(in, from -> Control.read(from, Notice.OfficialPrice.class))
                .forEach(price -> officialPrices.put(price.kind(), price));
    }

    private long[] fields() {
        return new long[] {
            phase.ordinal(),
            isHeldByBand ? 1 : 0,
            draw,
            isDrawn ? 1 : 0,
            minimumMicros,
            endMicros,
            interruptionMicros,
            nextIndicativeMicros,
            indicatedSequence,
            indicatedLastPrice,
            isDelisted ? 1 : 0,
            owesStateChange ? 1 : 0,
            lastPriority
        };
    }
}
