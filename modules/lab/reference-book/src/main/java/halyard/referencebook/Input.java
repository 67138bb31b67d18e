package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.KeptPrice;
import halyard.orders.OrderTerms;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TradingState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One entry of a shard's journal. The constructors throw {@link IllegalArgumentException} for a malformed one. */
public sealed interface Input {
    /** In place of an account or instrument: each one that has no limit of its own. */
    int EVERY = 0;

    long UNLIMITED = Long.MAX_VALUE;

    /** An input before which its instrument's due orders expire. */
    sealed interface OfInstrument extends Input {
        int instrument();
    }

    // From traders.

    /** A well-formed action with a new client ID, whose {@link Action#reservation} is decided. Neither part is kept. */
    record Order(Action action, OrderTerms terms) implements OfInstrument {
        @Override
        public int instrument() {
            return action.instrument;
        }
    }

    /** One instrument's entry of a mass quote, with a new client ID, which a cancel may have reserved. A size is what is to be open, and may be 0. */
    record Quote(
            int instrument,
            RestingOrder.Owner owner,
            long bidSize,
            long bid,
            long offerSize,
            long offer,
            boolean isReserved,
            long unheardFrom)
            implements OfInstrument {
        public Quote(int instrument, RestingOrder.Owner owner, long bidSize, long bid, long offerSize, long offer) {
            this(instrument, owner, bidSize, bid, offerSize, offer, false, 0);
        }

        public Quote {
            requireQuoteSide(bidSize, bid);
            requireQuoteSide(offerSize, offer);
            require(bidSize == 0 || offerSize == 0 || bid < offer, "a quote's bid must be below its offer");
        }

        public long size(Side side) {
            return side == Side.BUY ? bidSize : offerSize;
        }

        public long price(Side side) {
            return side == Side.BUY ? bid : offer;
        }
    }

    /** Sets an account's market-maker protection. A freeze time of 0 lasts until {@link Unfreeze}. */
    record Protect(int instrument, int account, long windowMicros, long maxVolume, long maxNet, long freezeMicros)
            implements OfInstrument {
        public Protect {
            requireDuration(windowMicros);
            requireDuration(freezeMicros);
            require(maxVolume >= 0 && maxNet >= 0, "a limit can't be negative");
        }
    }

    /** Lets an account quote again. */
    record Unfreeze(int instrument, int account) implements OfInstrument {}

    // From a firm or an operator.

    /** Neither can lift what the other has set. */
    enum Authority {
        FIRM,
        OPERATOR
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
            @Nullable RiskLimit limit) implements Input {}

    /** As a firm's block, for one account. */
    record BlockAccount(Authority by, int account, boolean blocked) implements Input {}

    // From an operator.

    /** A trading state, a band or a firm's block. Other settings don't bear on matching. */
    record Configure(Setting setting) implements Input {}

    /** Starts a call, and names the state that follows it. */
    record StartCall(int instrument, CallKind kind, long minimumMicros, TradingState after) implements OfInstrument {
        public StartCall {
            requireDuration(minimumMicros);
        }
    }

    /** Ends a call now, whatever the corridors say. One for the whole venue spares an interruption of continuous trading. */
    record ForceUncross(int instrument, boolean forVenue) implements OfInstrument {
        public ForceUncross(int instrument) {
            this(instrument, false);
        }
    }

    /** A width of 0 turns the corridor off. */
    record SetCorridor(int instrument, Corridor corridor, long basisPoints) implements OfInstrument {
        public SetCorridor {
            require(basisPoints >= 0, "a corridor's width can't be negative");
        }
    }

    /** It triggers no stop. */
    record SetLastPrice(int instrument, long price) implements OfInstrument {
        public SetLastPrice {
            requirePrice(price);
        }
    }

    /** Moves the static corridor. */
    record SetStaticReference(int instrument, long price) implements OfInstrument {
        public SetStaticReference {
            requirePrice(price);
        }
    }

    /** Replaces a price if it is still the wrong one (B4). A price of 0 is none. */
    record CorrectPrice(int instrument, KeptPrice kept, long wrong, long right) implements OfInstrument {}

    /** The least that later interruptions last. */
    record SetInterruption(int instrument, long minimumMicros) implements OfInstrument {
        public SetInterruption {
            requireDuration(minimumMicros);
        }
    }

    /** The venue cancels one order, for an operator or a sweep. */
    record Cancel(int instrument, long orderId, Cause cause) implements OfInstrument {}

    /** Names a trade as {@link Execution} does. */
    record Bust(int instrument, long sequence, int index) implements OfInstrument {}

    /** Halts an instrument for good, and starts a sweep of its orders. */
    record Delist(int instrument) implements OfInstrument {}

    /** Each one ends a day. */
    record EndOfDay() implements Input {}

    // From the primary.

    /** Lets time pass in a book: orders expire, and a call ends or publishes its indicative price. */
    record Tick(int instrument) implements OfInstrument {}

    /** The random part of a call's length. {@code draw} is what {@link Market#awaitedDraw} gave. */
    record DrawEnd(int instrument, long draw, long extraMicros) implements OfInstrument {
        public DrawEnd {
            requireDuration(extraMicros);
        }
    }

    /** The account's protection has tripped on another shard. */
    record PullQuotes(int account, int instrument) implements Input {
        public PullQuotes(int account) {
            this(account, 0);
        }
    }

    private static void requireQuoteSide(long size, long price) {
        require(size >= 0 && size <= Action.MAX_QUANTITY, "a quote's size must be 0 to 10^12 lots");
        if (size > 0) {
            requirePrice(price);
        }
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
