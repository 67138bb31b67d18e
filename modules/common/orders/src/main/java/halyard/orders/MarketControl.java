package halyard.orders;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A journal entry that runs the market: auctions, corridors, risk limits, protection and the operator's desk. Its group of events begins
 * with itself. The constructors throw {@link IllegalArgumentException} for values that make no sense.
 */
public sealed interface MarketControl extends Control {
    int MAX_ENCODED_LENGTH = 168;

    /** In place of an account or instrument: each one that has no limit of its own. */
    int EVERY = 0;

    long UNLIMITED = Long.MAX_VALUE;

    /** One for a single instrument, whose due orders expire before it. The others go to every shard. */
    sealed interface OfInstrument extends MarketControl {
        int instrument();
    }

    /** One that only the primary journals, when it falls due. */
    sealed interface ByPrimary extends MarketControl {}

    /** Neither can lift what the other has set. The order of the constants is stored. */
    enum Authority {
        FIRM,
        OPERATOR
    }

    /**
     * Starts a call, or takes over the one under way.
     *
     * @param after the state that follows its uncross
     * @param forVenue whether that counts as asked for the whole venue, or for this instrument by name: see {@link Setting.AskedState}
     */
    record StartCall(int instrument, CallKind kind, long minimumMicros, TradingState after, boolean forVenue)
            implements OfInstrument {
        public StartCall {
            requireInstrument(instrument);
            requireDuration(minimumMicros);
        }
    }

    /**
     * Ends a call now, whatever the corridors say.
     *
     * @param forVenue spares an interruption of continuous trading; it needs {@link FeatureLevel#IDENTIFIED_CALLS}
     */
    record Uncross(int instrument, boolean forVenue) implements OfInstrument {
        public Uncross(int instrument) {
            this(instrument, false);
        }

        public Uncross {
            requireInstrument(instrument);
        }
    }

    /** The command with this {@link CommandStep#fingerprint} has succeeded on every shard, so its next run is a new one. */
    record FinishCommand(long fingerprint) implements MarketControl {}

    /** A width of 0 turns the corridor off. */
    record SetCorridor(int instrument, Corridor corridor, long basisPoints) implements OfInstrument {
        public SetCorridor {
            requireInstrument(instrument);
            require(basisPoints >= 0 && basisPoints <= Action.MAX_QUANTITY, "a width must be 0 to 10^12 basis points");
        }
    }

    /** It triggers no stop. */
    record SetLastPrice(int instrument, long price) implements OfInstrument {
        public SetLastPrice {
            requireInstrument(instrument);
            requirePrice(price);
        }
    }

    /** Moves the static corridor. */
    record SetStaticReference(int instrument, long price) implements OfInstrument {
        public SetStaticReference {
            requireInstrument(instrument);
            requirePrice(price);
        }
    }

    /**
     * Replaces a price if it is still the wrong one, from {@link FeatureLevel#CORRECTED_PRICES}. A price of 0 is none. It triggers no stop.
     * An official price is published again, with no volume.
     */
    record CorrectPrice(int instrument, KeptPrice kept, long wrong, long right) implements OfInstrument {
        public CorrectPrice {
            requireInstrument(instrument);
            require(right >= 0 && right <= Action.MAX_PRICE, "a price must be 0 to 10^15 ticks");
        }
    }

    /** The least that later interruptions last. */
    record SetInterruption(int instrument, long minimumMicros) implements OfInstrument {
        public SetInterruption {
            requireInstrument(instrument);
            requireDuration(minimumMicros);
        }
    }

    /** Cancels one order, in any state and phase. The order ID tells a quote's two sides apart, and 0 is any. */
    record Cancel(int instrument, int account, ClientId id, long orderId) implements OfInstrument {
        public Cancel {
            requireInstrument(instrument);
            requireOrder(account, id, orderId);
        }
    }

    /** One side of a trade. Its session hears the bust if {@code heardFill}, which 0.4.0 left out where its firm had lost the account. */
    record Party(int account, int session, ClientId id, long orderId, boolean heardFill) {
        public Party(int account, int session, ClientId id, long orderId) {
            this(account, session, id, orderId, true);
        }

        Party told() {
            return new Party(account, session, id, orderId);
        }

        public Party {
            requireOrder(account, id, orderId);
            require(session >= 0 && orderId >= 1, "there is no such order");
        }
    }

    /**
     * Undoes the trade with this sequence number and fill index. The books keep no trades, so its sender copies the rest from the history.
     *
     * @param position the trade's on its shard
     * @param epoch the trade's
     * @param replacer the session whose replace of another's order made the trade, which is named from {@link FeatureLevel#DESCRIBED_BUSTS}
     */
    record Bust(
            int instrument,
            long sequence,
            int index,
            long position,
            int epoch,
            long price,
            long quantity,
            Side takerSide,
            Party buyer,
            Party seller,
            int replacer)
            implements OfInstrument {
        public static final int NO_REPLACER = 0;

        public Bust {
            requireInstrument(instrument);
            requirePrice(price);
            require(sequence >= 1 && index >= 0 && position >= 1 && replacer >= 0, "there is no such trade");
            require(quantity >= 1 && quantity <= Action.MAX_QUANTITY, "the quantity must be 1 to 10^12 lots");
        }

        public Bust(
                int instrument,
                long sequence,
                int index,
                long position,
                int epoch,
                long price,
                long quantity,
                Side takerSide,
                Party buyer,
                Party seller) {
            this(instrument, sequence, index, position, epoch, price, quantity, takerSide, buyer, seller, NO_REPLACER);
        }

        /** In the form that a shard at this level takes. Later levels tell even a session from which the fill was withheld. */
        public Bust forLevel(int featureLevel) {
            if (featureLevel >= FeatureLevel.WHOLE_REPORTS) {
                return new Bust(
                        instrument,
                        sequence,
                        index,
                        position,
                        epoch,
                        price,
                        quantity,
                        takerSide,
                        buyer.told(),
                        seller.told(),
                        replacer);
            }
            return featureLevel >= FeatureLevel.DESCRIBED_BUSTS
                    ? this
                    : new Bust(instrument, sequence, index, position, epoch, price, quantity, takerSide, buyer, seller);
        }
    }

    /** Halts an instrument for good, and starts a sweep of its orders. Its ID and symbol stay taken in the {@link Directory}. */
    record Delist(int instrument) implements OfInstrument {
        public Delist {
            requireInstrument(instrument);
        }
    }

    /** Sets an account's market-maker protection, or with no limit removes it. A freeze time of 0 lasts until {@link Unfreeze}. */
    record Protect(int instrument, int account, long windowMicros, long maxVolume, long maxNet, long freezeMicros)
            implements OfInstrument {
        /** Each fill in a window is kept. */
        public static final long MAX_WINDOW_MICROS = TimeUnit.MINUTES.toMicros(1);

        public Protect {
            requireInstrument(instrument);
            requireAccount(account);
            requireDuration(freezeMicros);
            require(windowMicros >= 0 && windowMicros <= MAX_WINDOW_MICROS, "a window must be 0 to 60 s");
            require(maxVolume >= 0 && maxNet >= 0, "a limit can't be negative");
        }

        public boolean hasALimit() {
            return maxVolume != UNLIMITED || maxNet != UNLIMITED;
        }
    }

    /** Lets an account quote again. */
    record Unfreeze(int instrument, int account) implements OfInstrument {
        public Unfreeze {
            requireInstrument(instrument);
            requireAccount(account);
        }
    }

    /** The account's protection has tripped on the shard {@code source}. It does nothing if that trip, or a later one, has been obeyed. */
    record PullQuotes(int account, int source, long trip) implements MarketControl {
        public PullQuotes {
            requireAccount(account);
            require(source >= 0 && trip >= 0 && (trip != 0 || source == 0), "there is no such trip");
        }

        /** For a trip that has no number. */
        public PullQuotes(int account) {
            this(account, 0, 0);
        }
    }

    /** The most long use and short use, in lots, or {@link #UNLIMITED}. */
    record RiskLimit(long maxLong, long maxShort) {
        public RiskLimit {
            require(maxLong >= 0 && maxShort >= 0, "a limit can't be negative");
        }
    }

    /** Sets a limit, or with null removes it. With {@link #EVERY} account, it is the firm's default. */
    record LimitRisk(
            Authority by,
            int firm,
            int account,
            int instrument,
            @Nullable RiskLimit limit) implements MarketControl {
        public LimitRisk {
            requireFirm(firm);
            if (account != EVERY) {
                requireAccount(account);
            }
            if (instrument != EVERY) {
                requireInstrument(instrument);
            }
        }
    }

    /** As a {@link Setting.Block}, for one account. */
    record BlockAccount(Authority by, int firm, int account, boolean blocked) implements MarketControl {
        public BlockAccount {
            requireFirm(firm);
            requireAccount(account);
        }
    }

    /**
     * Gives the books trades of the day that they did not count: those from before {@link FeatureLevel#COUNTED_POSITIONS}, or those of a firm
     * that passed its share. They count aside from the first step, and take that count for the positions at the last.
     * Each step is declined once the day is known, or a later recount has begun.
     */
    sealed interface Recount extends MarketControl {
        /** Above 0, and the same in each step. */
        long id();
    }

    /** The day began at this position. The firm may be {@link #EVERY}. */
    record BeginRecount(long id, long dayStart, int firm) implements Recount {
        public BeginRecount {
            require(
                    id > 0 && dayStart >= 0 && firm >= EVERY && firm <= SessionKey.MAX_FIRM,
                    "there is no such recount");
        }
    }

    /** A part of what an account bought less sold before the recount began. */
    record AddToRecount(long id, int firm, int account, int instrument, long bought) implements Recount {
        public AddToRecount {
            requireFirm(firm);
            requireAccount(account);
            requireInstrument(instrument);
        }
    }

    record EndRecount(long id) implements Recount {}

    /** The shard's clock was set, so timers keep what they had left. It ends its batch, and later stamps include it. */
    record ClockStep(long micros) implements ByPrimary {
        /** It only journals the time. */
        public static final ClockStep NONE = new ClockStep(0);
    }

    /** Lets time pass in a book: orders expire, and a call ends or publishes its indicative price. */
    record Tick(int instrument) implements OfInstrument, ByPrimary {
        public Tick {
            requireInstrument(instrument);
        }
    }

    /** The random part of a call's length, which no client may learn. Of those with one number, the first stands. */
    record DrawEnd(int instrument, long draw, long extraMicros) implements OfInstrument, ByPrimary {
        public DrawEnd {
            requireInstrument(instrument);
            requireDuration(extraMicros);
        }
    }

    /** Gives a {@link Notice.StateChange} a position of its own, since the feed has one change of status at most for each. */
    record AnnounceState(int instrument) implements ByPrimary {
        public AnnounceState {
            requireInstrument(instrument);
        }
    }

    private static void requireInstrument(int instrument) {
        require(instrument >= 1 && instrument <= Action.MAX_INSTRUMENT, "an instrument's ID is 1 to 1,000,000");
    }

    private static void requireFirm(int firm) {
        require(firm >= 1 && firm <= SessionKey.MAX_FIRM, "there is no such firm");
    }

    private static void requireAccount(int account) {
        require(account >= 1, "the account must be at least 1");
    }

    private static void requireOrder(int account, ClientId id, long orderId) {
        requireAccount(account);
        require(id.hasValidText() && orderId >= 0, "there is no such order");
    }

    private static void requirePrice(long price) {
        require(price >= 1 && price <= Action.MAX_PRICE, "a price must be 1 to 10^15 ticks");
    }

    private static void requireDuration(long micros) {
        require(micros >= 0 && micros <= TimeUnit.DAYS.toMicros(1), "a length of time must be 0 to 24 hours");
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
