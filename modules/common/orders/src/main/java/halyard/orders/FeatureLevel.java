package halyard.orders;

/**
 * Which rules turn a journal's entries into events. The journal says from where each level holds, so that what an
 * earlier release wrote replays to the same bytes. A level has the number of the folder format that brought it.
 */
public final class FeatureLevel {
    public static final int FIRST = 4;

    /** Orders have a {@link Trail}. */
    public static final int TRAILS = 5;

    /** The result of a cancel or reduce has its order's price and quantity. */
    public static final int DESCRIBED_ORDERS = 6;

    /** The books have a clock and last prices, which order terms and {@link MarketControl}s need. */
    public static final int MARKETS = DESCRIBED_ORDERS;

    /** An era's start leaves a {@link HistoryCut}. */
    public static final int CUTS = 6;

    /** The first that a {@link LevelRaise} could lead on from. */
    public static final int RAISES = 6;

    /** A bust's event has the state of each of its orders. */
    public static final int DESCRIBED_BUSTS = 7;

    /** A shard numbers its protections' trips, and stores which of other shards' it has obeyed. */
    public static final int STORED_TRIPS = 7;

    /** The ID index has a {@link RiskReceipt} for each of a firm's requests. */
    public static final int RISK_RECEIPTS = 7;

    /** A primary can be asked whether it has room for a firm's request, and keeps spare rows so that its answer holds. */
    public static final int PROMISED_ROOM = 7;

    /** An operator's command has an identity, and a call has one way to end. */
    public static final int IDENTIFIED_CALLS = 7;

    /** A published indicative price leaves out what icebergs hide. */
    public static final int SHOWN_INDICATIVES = 7;

    /** An operator's commands put a book's prices right from the history. */
    public static final int CORRECTED_PRICES = 7;

    /** An entry's incoming orders stop at {@link Result#MAX_MEETINGS}. */
    public static final int BOUNDED_MATCHES = 7;

    /** A delisting leaves a {@link Delisted}. */
    public static final int DEFINED_DELISTINGS = 7;

    /** When the books' clock steps back, their timers move with it. */
    public static final int SHIFTED_TIMERS = 7;

    /** A folder says whose checkpoint it took, and which archived events it has yet to check. */
    public static final int STORED_DOUBTS = 7;

    /** Positions are counted without a cap. */
    public static final int COUNTED_POSITIONS = 7;

    /** A quote's answer is true of the sides that it replaces, and it keeps none that a sweep covers. */
    public static final int WHOLE_QUOTES = 7;

    /** The ID index has the end of an order that was amended or has expired, even if it never traded. */
    public static final int UNTRADED_ENDINGS = 7;

    /** A disconnect spares the orders of an account that the firm has lost. Until {@link #WHOLE_REPORTS} they have no reports. */
    public static final int SEALED_ACCOUNTS = 7;

    /** A snapshot has the phase that the feed last told, and any notice of a phase stands for one that is owed. */
    public static final int TOLD_PHASES = 7;

    /** A session's record says who holds it. */
    public static final int SESSION_HOLDERS = 7;

    /** A session gets every report of its orders, even on an account that its firm has lost. */
    public static final int WHOLE_REPORTS = 8;

    /** A closing call that lapses withdraws the closing price, and a corrected official price keeps its time. */
    public static final int DATED_PRICES = 8;

    /** A session's record has the position of its last disconnect, in place of a date for its guard. */
    public static final int NAMED_DISCONNECTS = 8;

    /** Every step of the clock is journaled, and timers move by exactly those. */
    public static final int JOURNALED_STEPS = 8;

    /** A folder says which tenancy each site's seat has reached. */
    public static final int TENANCIES = 8;

    /** A folder names the keeper of the pledge that its replica has out. */
    public static final int STORED_PLEDGES = 9;

    /** A request for cancel-on-disconnect covers only the orders that it has seen, and each order says whether it is tied to one. */
    public static final int SEEN_GUARDS = 9;

    /** A request may give several of its client's tags for the order that began its chain. */
    public static final int PENDING_ROOT_TAGS = 9;

    /** An excerpt may leave out fills from the middle of a step. */
    public static final int OMITTED_FILLS = 9;

    /** Every epoch begins at this level or above, and a node that doesn't know it is refused. */
    public static final int OLDEST_PEER = 8;

    /** The highest that this release knows. It is also the version in the header of each frame between nodes. */
    public static final int CURRENT = 9;

    private FeatureLevel() {}

    /** Stops a program that would misread what follows. */
    public static void requireKnown(int level) {
        if (level > CURRENT) {
            throw new IllegalStateException("the shard has been raised to feature level " + level
                    + ", and this release knows only " + CURRENT + "; run a later one");
        }
    }
}
