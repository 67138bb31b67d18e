package halyard.orders;

import static halyard.orders.ByteReader.lengthOfNumber;
import static halyard.orders.ByteReader.numberAt;
import static halyard.orders.ByteReader.toInt;
import static halyard.orders.ByteWriter.putVarLong;
import static halyard.orders.ByteWriter.putWord;

import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/** One order action. Mutable and reused; fields that its kind doesn't use mean nothing. */
public final class Action {
    public static final long MARKET_PRICE = 0;
    public static final long MAX_PRICE = 1_000_000_000_000_000L;
    public static final long MAX_QUANTITY = 1_000_000_000_000L;
    public static final int MAX_INSTRUMENT = 1_000_000;
    /** Room that {@link #write} needs. */
    public static final int MAX_ENCODED_LENGTH = 128;
    /** Other kinds of journal entry and event start with a byte from this to 0x7F. */
    public static final int FIRST_OTHER_TAG = 0x40;

    public static final int NO_ATTEMPT = 0;
    public static final int MAX_ATTEMPT_TAG = (1 << 29) - 1;
    public static final long UNNAMED = 0;

    /** These bits of the first byte begin a prefix that holds the {@link #attemptTag}. */
    private static final int PREFIX = 0xC0;

    /** In the prefix: terms follow the action. */
    private static final int TERMS_BIT = 0x20;

    private static final int PREFIX_MASK = PREFIX | TERMS_BIT;
    private static final int TAG_BITS_IN_FIRST_BYTE = 5;

    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    private static final int RESERVATION_BIT = 0x20;
    /** Where a new order's time in force begins. */
    private static final int TELLS_OWNER_BIT = 0x08;
    /** A word follows, with the sender and above it {@link #isShared}. Only behind a prefix, since a first byte with it is no action's. */
    private static final int SENDER_BIT = FIRST_OTHER_TAG;
    /** Behind the prefix and the flags. */
    private static final int SENDER_AT = Integer.BYTES + 1;
    /** Stands for the third bit of the time in force. */
    private static final int DAY_BIT = 0x80;

    // Above the session, in its number.
    private static final long TIES_BIT = 1L << 31;
    private static final long RELEASES_BIT = 1L << 32;

    public ActionKind kind = ActionKind.NEW;
    /** See {@link SessionKey}. */
    public int session;

    public int account;
    public int instrument;
    public final ClientId clientId = new ClientId();
    public final ClientId refId = new ClientId();
    public Side side = Side.BUY;
    public TimeInForce timeInForce = TimeInForce.GTC;
    public long price;
    public long quantity;

    /**
     * What the ID lookup found before sequencing. On a new order: a cancel has reserved its ID. On a cancel: no action
     * (this one included) has had {@link #refId} as its ID, so the cancel reserves it.
     */
    public boolean reservation;

    /**
     * Set on each replace as it is sequenced: its fills are also reported to the session that sent the order. Those that
     * were journaled before 0.2.0 lack it, and so replay to the report numbers that they had.
     */
    public boolean tellsOwner;

    /**
     * Tells the attempt that was sequenced from others with its ID. The client or else its gateway gives it, and keeps it across its own
     * resends. Actions from before format 6 have {@link #NO_ATTEMPT}.
     */
    public int attemptTag;

    /**
     * The random name of the program that sent it, above 0, from feature level 8. A connection that has been seen to hold its session
     * leaves it {@link #UNNAMED}, since the journal then says whose it is.
     */
    public long sender;

    /**
     * Set as it is sequenced, from feature level 8: it is not from the program that held its session then, so its tag is none of that
     * program's counts.
     */
    public boolean isShared;

    /**
     * Set as it is sequenced, from {@link FeatureLevel#SEEN_GUARDS}: the order that it enters or amends is <em>tied</em> to its session's
     * cancel-on-disconnect. Its connection has the option, or it is a new order that came by none.
     */
    public boolean ties;

    /** Likewise: it is the first order of a connection without the option, and has ended the session's guard if there was one. */
    public boolean releases;

    // Made only when needed, so that a plain action takes no more memory or time.
    private OrderTerms terms = OrderTerms.PLAIN;
    private boolean hasTerms;

    /** Whether an action with this first byte has terms. */
    public static boolean hasTerms(int firstByte) {
        return (firstByte & PREFIX_MASK) == PREFIX_MASK;
    }

    /** Whether an entry or event with this first byte is an action. */
    public static boolean isTag(int firstByte) {
        return (firstByte & PREFIX) != FIRST_OTHER_TAG;
    }

    public boolean hasTerms() {
        return hasTerms;
    }

    /** Only to be read. */
    public OrderTerms terms() {
        return hasTerms ? terms : OrderTerms.PLAIN;
    }

    /** Copies them. */
    public void setTerms(OrderTerms given) {
        hasTerms = !given.isPlain();
        if (hasTerms) {
            ownTerms().set(given);
        }
    }

    /** Only for a quote. See {@link OrderTerms#unheardFrom}. */
    public void setUnheardFrom(long position) {
        terms.unheardFrom = position;
    }

    public void clearTerms() {
        hasTerms = false;
    }

    /** Makes this one entry of a {@link MassQuote}. Each quantity is what is to be open, and 0 removes that side. */
    public void setQuote(long bidPrice, long bidQuantity, long offerPrice, long offerQuantity) {
        kind = ActionKind.NEW;
        side = Side.BUY;
        timeInForce = TimeInForce.DAY;
        price = bidPrice;
        quantity = bidQuantity;
        hasTerms = true;
        ownTerms().clear();
        terms.quote = true;
        terms.offerPrice = offerPrice;
        terms.offerQuantity = offerQuantity;
    }

    /** See {@link OrderTerms#quote}. */
    public boolean isQuote() {
        return hasTerms && terms.quote;
    }

    /** Whether it is a new order, or a quote that does more than remove both sides. */
    public boolean entersAnOrder() {
        return kind == ActionKind.NEW && quantity + terms().offerQuantity > 0;
    }

    /** What {@link #ties} is to be, given where it came from. */
    public boolean wouldTie(boolean isOfConnection, boolean hasOption) {
        return hasOption ? kind != ActionKind.CANCEL : !isOfConnection && entersAnOrder();
    }

    /** Whether this is a step that the venue made. It has no ID of its own, and is only ever seen in events. */
    public boolean isByVenue() {
        return clientId.isEmpty();
    }

    /** Whether what is left of a new order may rest or be parked. A plain market order is ioc. */
    public boolean mayStayOpen() {
        return timeInForce.mayRest()
                && (price != MARKET_PRICE || (hasTerms && (terms.hasStop() || terms.auctionOnly || terms.quote)));
    }

    public boolean hasRef() {
        return kind != ActionKind.NEW;
    }

    public boolean hasPrice() {
        return kind == ActionKind.NEW || kind == ActionKind.REPLACE;
    }

    public boolean hasQuantity() {
        return kind != ActionKind.CANCEL;
    }

    /** Why the action is malformed, or null. Only well-formed actions may be written or matched. */
    public @Nullable String problem() {
        if (account < 1) {
            return "the account must be at least 1";
        }
        if (instrument < 1 || instrument > MAX_INSTRUMENT) {
            return "there is no such instrument";
        }
        if (clientId.isEmpty()) {
            return "the client ID must be 1 to 36 printable ASCII characters";
        }
        if (hasRef() && refId.isEmpty()) {
            return "the ref ID must be 1 to 36 printable ASCII characters";
        }
        if (hasTerms) {
            String problem = terms.problem(this);
            if (problem != null || terms.quote) {
                return problem;
            }
        }
        if (hasQuantity() && (quantity < 1 || quantity > MAX_QUANTITY)) {
            return "the quantity must be 1 to 10^12 lots";
        }
        if (price == MARKET_PRICE && (kind == ActionKind.NEW || terms().hasStop())) {
            return timeInForce.isPostOnly() ? "a market order can't be post-only" : null;
        }
        return hasPrice() && (price < 1 || price > MAX_PRICE) ? "the price must be 1 to 10^15 ticks" : null;
    }

    public void set(Action other) {
        kind = other.kind;
        session = other.session;
        account = other.account;
        instrument = other.instrument;
        clientId.set(other.clientId);
        refId.set(other.refId);
        side = other.side;
        timeInForce = other.timeInForce;
        price = other.price;
        quantity = other.quantity;
        reservation = other.reservation;
        tellsOwner = other.tellsOwner;
        attemptTag = other.attemptTag;
        sender = other.sender;
        isShared = other.isShared;
        ties = other.ties;
        releases = other.releases;
        hasTerms = other.hasTerms;
        if (hasTerms) {
            ownTerms().set(other.terms);
        }
    }

    public void write(ByteWriter out) {
        byte[] base = out.base();
        long at = out.open();
        long senderWord = isShared ? sender | Long.MIN_VALUE : sender;
        if (attemptTag != NO_ATTEMPT || hasTerms || senderWord != 0) {
            int firstByte = PREFIX | (hasTerms ? TERMS_BIT : 0) | (attemptTag & ~PREFIX_MASK & 0xFF);
            at = putWord(base, at, firstByte | attemptTag >>> TAG_BITS_IN_FIRST_BYTE << Byte.SIZE, Integer.BYTES);
        }
        int time = timeInForce.ordinal();
        int flags = kind == ActionKind.NEW ? side.ordinal() << 2 | (time & 3) << 3 | (time << 5 & DAY_BIT) : 0;
        flags |= kind == ActionKind.REPLACE && tellsOwner ? TELLS_OWNER_BIT : 0;
        flags |= senderWord != 0 ? SENDER_BIT : 0;
        at = putWord(base, at, kind.ordinal() | flags | (reservation ? RESERVATION_BIT : 0), 1);
        if (senderWord != 0) {
            at = putWord(base, at, senderWord, Long.BYTES);
        }
        at = putVarLong(base, at, session | (ties ? TIES_BIT : 0) | (releases ? RELEASES_BIT : 0));
        at = putVarLong(base, at, account);
        at = putVarLong(base, at, instrument);
        at = clientId.put(base, at);
        if (hasRef()) {
            at = refId.put(base, at);
        }
        if (hasPrice()) {
            at = putVarLong(base, at, price);
        }
        if (hasQuantity()) {
            at = putVarLong(base, at, quantity);
        }
        out.close(at);
        if (hasTerms) {
            out.close(terms.put(out.base(), out.open()));
        }
    }

    /** Reads what {@link #write} wrote. It leaves the check of {@link #problem} to the caller. */
    public void read(ByteReader in) {
        byte[] base = in.base();
        long start = in.open();
        long word = UnsafeApi.getLong(base, start);
        boolean hasPrefix = (word & PREFIX) == PREFIX;
        hasTerms = hasTerms((int) word);
        attemptTag = hasPrefix ? attemptTagIn((int) word) : NO_ATTEMPT;
        int flags = (int) (hasPrefix ? word >>> Integer.SIZE : word) & 0xFF;
        long at = start + (hasPrefix ? SENDER_AT : 1);
        int time = (flags >> 3 & 3) | (flags & DAY_BIT) >> 5;
        if (((flags & SENDER_BIT) != 0 && !hasPrefix) || time >= TIMES_IN_FORCE.length) {
            throw new MalformedDataException("unknown record " + flags);
        }
        long senderWord = 0;
        if ((flags & SENDER_BIT) != 0) {
            senderWord = UnsafeApi.getLong(base, at);
            at += Long.BYTES;
        }
        sender = senderWord & Long.MAX_VALUE;
        isShared = senderWord < 0;
        kind = KINDS[flags & 3];
        side = hasRef() ? Side.BUY : SIDES[flags >> 2 & 1];
        tellsOwner = kind == ActionKind.REPLACE && (flags & TELLS_OWNER_BIT) != 0;
        timeInForce = tellsOwner ? TimeInForce.GTC : TIMES_IN_FORCE[time];
        reservation = (flags & RESERVATION_BIT) != 0;

        word = UnsafeApi.getLong(base, at);
        long sessionAndBits = numberAt(base, at, word);
        session = toInt(sessionAndBits & ~(TIES_BIT | RELEASES_BIT));
        ties = (sessionAndBits & TIES_BIT) != 0;
        releases = (sessionAndBits & RELEASES_BIT) != 0;
        at += lengthOfNumber(word);
        word = UnsafeApi.getLong(base, at);
        account = toInt(numberAt(base, at, word));
        at += lengthOfNumber(word);
        word = UnsafeApi.getLong(base, at);
        instrument = toInt(numberAt(base, at, word));
        at += lengthOfNumber(word);
        at += clientId.get(base, at);
        if (hasRef()) {
            at += refId.get(base, at);
        } else {
            refId.clear();
        }
        price = 0;
        if (hasPrice()) {
            word = UnsafeApi.getLong(base, at);
            price = numberAt(base, at, word);
            at += lengthOfNumber(word);
        }
        quantity = 0;
        if (hasQuantity()) {
            word = UnsafeApi.getLong(base, at);
            quantity = numberAt(base, at, word);
            at += lengthOfNumber(word);
        }
        in.skip((int) (at - start));
        if (hasTerms) {
            ownTerms().read(in);
            hasTerms = !terms.isPlain();
        }
    }

    /**
     * Whether the event or entry at {@code start} begins with what {@link #write} made of an action with a tag, but for the bits that
     * a primary sets. If the primary has changed more, this is false.
     */
    public static boolean isSequencedAs(DirectBuffer sent, int at, int length, DirectBuffer sequenced, int start) {
        if (length > sequenced.capacity() - start) {
            return false;
        }
        long first = sent.getLong(at);
        long differs =
                (first ^ sequenced.getLong(start)) & ~((long) (RESERVATION_BIT | TELLS_OWNER_BIT) << Integer.SIZE);
        int from = Long.BYTES;
        if ((first >>> Integer.SIZE & SENDER_BIT) != 0) {
            differs |= (sent.getLong(at + SENDER_AT) ^ sequenced.getLong(start + SENDER_AT)) & Long.MAX_VALUE;
            from = SENDER_AT + Long.BYTES;
        }
        for (; from < length - Long.BYTES; from += Long.BYTES) {
            differs |= sent.getLong(at + from) ^ sequenced.getLong(start + from);
        }
        // The last word ends with the action. Bytes of it that lie before the rest are shifted out.
        long last = sent.getLong(at + length - Long.BYTES) ^ sequenced.getLong(start + length - Long.BYTES);
        return (differs | (last >>> ((from + Long.BYTES - length) * Byte.SIZE))) == 0;
    }

    /** Passes over an action without terms. */
    public static void skip(ByteReader in) {
        ActionKind kind = skipToSession(in);
        in.skipVarLongs(3);
        ClientId.skip(in);
        skipAfterId(kind, in);
    }

    /** Like {@link #skip}, but reads the account, the instrument and the client ID. */
    public void readScopedId(ByteReader in) {
        ActionKind skipped = skipToSession(in);
        in.skipVarLongs(1);
        account = in.readVarInt();
        instrument = in.readVarInt();
        clientId.read(in);
        skipAfterId(skipped, in);
    }

    private static ActionKind skipToSession(ByteReader in) {
        if ((in.peekByte() & PREFIX) == PREFIX) {
            in.skip(Integer.BYTES);
        }
        int flags = in.readByte();
        in.skip((flags & SENDER_BIT) == 0 ? 0 : Long.BYTES);
        return KINDS[flags & 3];
    }

    private static void skipAfterId(ActionKind kind, ByteReader in) {
        if (kind != ActionKind.NEW) {
            ClientId.skip(in);
        }
        if (kind != ActionKind.CANCEL) {
            in.skipVarLongs(kind == ActionKind.REDUCE ? 1 : 2);
        }
    }

    private OrderTerms ownTerms() {
        if (terms.equals(OrderTerms.PLAIN)) {
            terms = new OrderTerms();
        }
        return terms;
    }

    private static int attemptTagIn(int prefix) {
        return (prefix & ~PREFIX_MASK & 0xFF) | prefix >>> Byte.SIZE << TAG_BITS_IN_FIRST_BYTE;
    }

    @Override
    public String toString() {
        return kind + " " + clientId + (hasRef() ? " of " + refId : " " + side + " " + timeInForce) + " account "
                + account + " instrument " + instrument + (hasQuantity() ? " quantity " + quantity : "")
                + (hasPrice() ? " price " + price : "") + (hasTerms ? " " + terms : "");
    }
}
