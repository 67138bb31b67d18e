package halyard.orders;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One of a shard's {@link Rules}. It replaces any earlier one of its kind and subject, so giving it twice does no harm.
 * The constructors throw {@link IllegalArgumentException} for values that make no sense.
 */
public sealed interface Setting extends Control {
    /** The instrument, firm or {@link SessionKey} that it is about, or 0 for the whole shard. */
    int subject();

    /** Whether it says what holds when there is no setting. */
    boolean isDefault();

    /** Whether it is about a firm, and so is given to every shard. */
    default boolean isOfFirm() {
        return this instanceof Block || this instanceof Rate || this instanceof Accounts || this instanceof Access;
    }

    /** Whether the gateways enforce it, and not the matcher. */
    default boolean isForGateways() {
        return this instanceof Definition || this instanceof Rate;
    }

    /** Gives stored numbers their meaning, and so is for good: see {@link Definitions}. */
    sealed interface Definition extends Setting
            permits Listing,
                    Accounts,
                    Access,
                    Seeded,
                    DirectoryChange,
                    DirectoryFence,
                    Revocation,
                    HistoryCut,
                    Reopening,
                    Delisted,
                    LevelRaise {
        @Override
        default boolean isDefault() {
            return false;
        }
    }

    /** An instrument's terms. */
    record Listing(int instrument, String symbol, String tick, String lot) implements Definition {
        private static final Pattern SYMBOL = Pattern.compile("[!-~]{1,32}");
        private static final Pattern DECIMAL = Pattern.compile("[0-9.]{1,16}");

        public Listing {
            requireInstrument(instrument);
            require(SYMBOL.matcher(symbol).matches(), "a symbol is 1 to 32 printable ASCII characters, with no spaces");
            require(
                    DECIMAL.matcher(tick).matches() && DECIMAL.matcher(lot).matches(),
                    "a tick or lot is a plain decimal");
        }

        @Override
        public int subject() {
            return instrument;
        }
    }

    /** A firm's name, and a range of accounts that are its own. */
    record Accounts(int firm, String name, int first, int last) implements Definition {
        private static final Pattern NAME = Pattern.compile("[!-~]{1,64}");

        public Accounts {
            requireFirm(firm);
            require(NAME.matcher(name).matches(), "a firm's name is 1 to 64 printable ASCII characters");
            requireAccounts(first, last);
        }

        @Override
        public int subject() {
            return firm;
        }
    }

    /**
     * A gateway's venue file has come to give a firm another range of accounts: see {@link AccessHistory}.
     *
     * @param change counts that gateway's changes for the firm from 1, so that a late copy has no effect
     */
    record Access(int firm, String gateway, int change, int first, int last) implements Definition {
        private static final Pattern NAME = Pattern.compile("[!-~]{1,64}");

        public Access {
            requireFirm(firm);
            require(NAME.matcher(gateway).matches(), "a gateway's name is 1 to 64 printable ASCII characters");
            require(change >= 1, "changes are counted from 1");
            requireAccounts(first, last);
        }

        @Override
        public int subject() {
            return firm;
        }
    }

    /**
     * Follows all that the shard first took from a venue file.
     *
     * @param firstInstrument the one on which adapters keep their notes, or 0 while the shard has none
     */
    record Seeded(int firstInstrument) implements Definition {
        public Seeded {
            if (firstInstrument != 0) {
                requireInstrument(firstInstrument);
            }
        }

        @Override
        public int subject() {
            return firstInstrument;
        }
    }

    /** What an instrument takes. */
    record Trading(int instrument, TradingState state) implements Setting {
        public Trading {
            requireInstrument(instrument);
        }

        @Override
        public int subject() {
            return instrument;
        }

        @Override
        public boolean isDefault() {
            return state == TradingState.OPEN;
        }
    }

    /**
     * The state that an operator last asked for, for one instrument by name or for the whole venue. It refuses nothing itself:
     * commands work out each {@link Trading} from these.
     */
    record AskedState(int instrument, TradingState state) implements Setting {
        public static final int VENUE = 0;

        public AskedState {
            if (instrument != VENUE) {
                requireInstrument(instrument);
            }
        }

        public boolean isForVenue() {
            return instrument == VENUE;
        }

        @Override
        public int subject() {
            return instrument;
        }

        /** Even an open one is kept, since having none marks a state that an earlier release set. */
        @Override
        public boolean isDefault() {
            return false;
        }
    }

    /**
     * The largest order in lots, and the band of prices in ticks. Each end is allowed.
     *
     * @param boundsTrades false for one that release 0.1.0 stored, whose band bounds only the prices that orders name
     */
    record Limits(int instrument, long maxQuantity, long minPrice, long maxPrice, boolean boundsTrades)
            implements Setting {
        public Limits(int instrument, long maxQuantity, long minPrice, long maxPrice) {
            this(instrument, maxQuantity, minPrice, maxPrice, true);
        }

        public Limits {
            requireInstrument(instrument);
            require(maxQuantity >= 1 && maxQuantity <= Action.MAX_QUANTITY, "the size limit must be 1 to 10^12 lots");
            require(minPrice >= 1 && maxPrice <= Action.MAX_PRICE, "a band must lie within 1 to 10^15 ticks");
            require(minPrice <= maxPrice, "a band's lowest price can't be above its highest");
        }

        public static Limits widest(int instrument) {
            return new Limits(instrument, Action.MAX_QUANTITY, 1, Action.MAX_PRICE);
        }

        @Override
        public int subject() {
            return instrument;
        }

        @Override
        public boolean isDefault() {
            return maxQuantity == Action.MAX_QUANTITY && !hasBand();
        }

        public boolean isOldBand() {
            return hasBand() && !boundsTrades;
        }

        public boolean hasBand() {
            return minPrice > 1 || maxPrice < Action.MAX_PRICE;
        }
    }

    /** Blocking a firm also starts a sweep of its orders. */
    record Block(int firm, boolean blocked) implements Setting {
        public Block {
            requireFirm(firm);
        }

        @Override
        public int subject() {
            return firm;
        }

        @Override
        public boolean isDefault() {
            return !blocked;
        }
    }

    /** The new orders and replaces that each of a firm's sessions may send in a second, or 0 for no limit. */
    record Rate(int firm, int perSecond) implements Setting {
        public static final int MAX_PER_SECOND = 1_000_000;

        public Rate {
            requireFirm(firm);
            require(perSecond >= 0 && perSecond <= MAX_PER_SECOND, "a rate limit must be 1 to 1,000,000 a second");
        }

        @Override
        public int subject() {
            return firm;
        }

        @Override
        public boolean isDefault() {
            return perSecond == 0;
        }
    }

    /** How long a session may be away before its orders are cancelled, or 0 for ever. */
    record Guard(int session, int graceMs, GuardScope scope) implements Setting {
        public static final int MIN_GRACE_MS = 500;
        public static final int MAX_GRACE_MS = 3_600_000;

        public Guard {
            require(session > 0 && SessionKey.number(session) != 0, "there is no such session");
            require(graceMs == 0 || problem(graceMs) == null, "a grace period is out of range");
        }

        public Guard(int session, int graceMs) {
            this(session, graceMs, GuardScope.TIED_ORDERS);
        }

        /** The period after which it takes tied orders, or 0. */
        public int tiedGraceMs() {
            return scope.sparesTied() ? 0 : graceMs;
        }

        /** What an entry that an order has put ahead of itself makes of it. */
        public Guard after(Guard entry) {
            return isDefault() || entry.isDefault() ? entry : new Guard(session, entry.graceMs, scope.takingTied());
        }

        /** Any request confirms the guard, if its client is there and finds its own period in force. */
        public Guard after(GuardDecision request, long position) {
            Guard set = withPeriodOf(request);
            boolean isConfirmed = request.isPresent() && set.tiedGraceMs() == request.graceMs();
            long confirmedAt = request.isOfLevel8() ? request.asked() : position;
            return isConfirmed ? new Guard(session, set.graceMs, set.scope.confirmed(confirmedAt)) : set;
        }

        /** A stale request changes no period, and starts a guard that takes nothing until it is {@link #covering}. */
        private Guard withPeriodOf(GuardDecision request) {
            if (request.isCurrent()) {
                return new Guard(session, request.graceMs(), scope.setBy(request));
            }
            return isDefault() ? new Guard(session, request.graceMs(), GuardScope.NOTHING) : this;
        }

        /** It takes the untied orders from before a position too. */
        public Guard covering(long position) {
            return new Guard(session, graceMs, scope.covering(position));
        }

        /** Why a client can't ask for this grace period, or null. */
        public static @Nullable String problem(long graceMs) {
            return graceMs >= MIN_GRACE_MS && graceMs <= MAX_GRACE_MS
                    ? null
                    : "the grace period must be 500 to 3,600,000 ms";
        }

        @Override
        public int subject() {
            return session;
        }

        @Override
        public boolean isDefault() {
            return graceMs == 0;
        }
    }

    /**
     * The latest end of a trading day, which sweeps the Day orders. A shard counts its days, and starts only the end of
     * the next one, once the last has finished. So this too can be given twice.
     *
     * @param finished set by the shard itself, with the number of orders that it cancelled
     */
    record DayEnd(int day, boolean finished, long cancelled) implements Setting {
        public static final DayEnd NONE = new DayEnd(0, true, 0);

        public DayEnd {
            require(day >= 0 && cancelled >= 0, "a day and its count can't be negative");
        }

        /** What an operator gives to end the day after this one. */
        public DayEnd next() {
            return new DayEnd(day + 1, false, 0);
        }

        @Override
        public int subject() {
            return 0;
        }

        @Override
        public boolean isDefault() {
            return day == 0;
        }
    }

    /** Throws {@link MalformedDataException} for anything else. */
    static Setting read(ByteReader in) {
        if (Control.read(in) instanceof Setting setting) {
            return setting;
        }
        throw new MalformedDataException("a setting was expected");
    }

    /** Reads settings up to the reader's limit, or throws {@link MalformedDataException}. */
    static List<Setting> readAll(ByteReader in) {
        var settings = new ArrayList<Setting>();
        while (in.hasMore()) {
            settings.add(read(in));
        }
        return settings;
    }

    /** What {@link #readAll} reads. */
    static byte[] encode(Collection<? extends Setting> settings) {
        var bytes = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(bytes, 0);
        settings.forEach(setting -> setting.write(out));
        return Arrays.copyOf(bytes.byteArray(), out.offset());
    }

    private static void requireInstrument(int instrument) {
        require(instrument >= 1 && instrument <= Action.MAX_INSTRUMENT, "an instrument's ID is 1 to 1,000,000");
    }

    private static void requireAccounts(int first, int last) {
        require(first >= 1 && first <= last, "a range of accounts must start at 1 or above, and not be empty");
    }

    private static void requireFirm(int firm) {
        require(firm >= 1 && firm <= SessionKey.MAX_FIRM, "there is no such firm");
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
