package halyard.book.risk;

import halyard.book.memory.Hashing;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import java.util.BitSet;
import java.util.TreeMap;

/**
 * Whose trades {@link Exposures} counts, and from when. A firm without limits is counted too, so that its first limit knows its day. Such
 * firms share a fixed room, since a venue need never end a day. One that passes its share has lapsed until the day ends,
 * or it is recounted. A limit of none has it counted again from then on, but does not end the lapse.
 */
public final class CountedFirms {
    public static final int ROWS_WITHOUT_LIMITS = 1 << 20;

    /** In place of the position at which the day will end. */
    static final long NEXT_DAY = Long.MAX_VALUE;

    // In a checkpoint, these lie among the firms with limits.
    private static final int LAPSED_KEYS = SessionKey.MAX_FIRM + 1;
    private static final int EVERY_FIRM_KEY = 2 * LAPSED_KEYS;
    private static final int RECOUNT_KEY = EVERY_FIRM_KEY + 1;
    private static final int RECOUNT_FROM_KEY = EVERY_FIRM_KEY + 2;
    private static final int RECOUNTED_FIRM_KEY = EVERY_FIRM_KEY + 3;

    private static final long NO_RECOUNT = 0;

    private final Rules rules;
    /** For each firm that has had a limit or a recount of its own: trades from this position on count. */
    private final TreeMap<Integer, Long> limitedFrom = new TreeMap<>();

    private final BitSet limited = new BitSet();
    private final BitSet lapsed = new BitSet();
    private final Quota rowsWithoutLimits = new Quota(ROWS_WITHOUT_LIMITS);
    private long everyFirmFrom;
    private long recount = NO_RECOUNT;
    private long recountFrom;
    private int recountedFirm;

    public CountedFirms(Rules rules) {
        this.rules = rules;
    }

    boolean hasLevelToCountEveryFirm() {
        return rules.featureLevel() >= FeatureLevel.COUNTED_POSITIONS;
    }

    void countEveryFirmFrom(long position) {
        everyFirmFrom = Math.max(everyFirmFrom, position);
    }

    /** While the shard lacks every firm's day, no recount of one firm may take the place of theirs. */
    boolean needsRecountOf(int firm) {
        return everyFirmFrom == NEXT_DAY ? firm == MarketControl.EVERY : firm != MarketControl.EVERY && hasLapsed(firm);
    }

    void beginRecount(MarketControl.BeginRecount begin) {
        recount = begin.id();
        recountFrom = begin.dayStart();
        recountedFirm = begin.firm();
    }

    boolean isRecounting() {
        return recount != NO_RECOUNT;
    }

    boolean isRecounting(long id) {
        return isRecounting() && id == recount;
    }

    boolean recounts(int firm) {
        return isRecounting() && (recountedFirm == MarketControl.EVERY || recountedFirm == firm);
    }

    boolean recountsTradeAt(int firm, long position) {
        return recounts(firm) && position >= recountFrom;
    }

    /** Its rows must be gone. In a recount of every firm, only they can have made one lapse. */
    void dropRecount() {
        recount = NO_RECOUNT;
        if (recountedFirm == MarketControl.EVERY) {
            lapsed.clear();
        }
    }

    void adoptRecount() {
        recount = NO_RECOUNT;
        if (recountedFirm == MarketControl.EVERY) {
            everyFirmFrom = recountFrom;
            limitedFrom.replaceAll((firm, later) -> recountFrom);
        } else {
            limitFrom(recountedFirm, recountFrom);
            lapsed.clear(recountedFirm);
        }
    }

    boolean isLimited(int firm) {
        return limited.get(firm);
    }

    /** A copy. */
    BitSet limited() {
        return (BitSet) limited.clone();
    }

    boolean hasLapsed(int firm) {
        return lapsed.get(firm);
    }

    boolean countsNow(int firm) {
        return isLimited(firm) || (hasLevelToCountEveryFirm() && everyFirmFrom != NEXT_DAY && !hasLapsed(firm));
    }

    boolean countedTradeAt(int firm, long position) {
        return countsNow(firm) && position >= limitedFrom.getOrDefault(firm, everyFirmFrom);
    }

    void onFirstLimit(int firm, long position) {
        limitFrom(firm, countsNow(firm) ? everyFirmFrom : position);
    }

    private void limitFrom(int firm, long position) {
        limitedFrom.put(firm, position);
        limited.set(firm);
        rowsWithoutLimits.freeAllOf(firm);
    }

    /** A firm that is recounted alone is about to have a limit. */
    boolean sharesRoom(int firm) {
        return !isLimited(firm) && (recountedFirm == MarketControl.EVERY || !recounts(firm));
    }

    /** Returns false, and has it lapse, if a firm that {@link #sharesRoom} can't have another row. */
    boolean admitsRowOf(int firm) {
        if (rowsWithoutLimits.isUsedUpBy(SessionKey.of(firm, 0))) {
            lapsed.set(firm);
        }
        return !hasLapsed(firm);
    }

    void countRows(int firm, int change) {
        if (sharesRoom(firm)) {
            rowsWithoutLimits.count(SessionKey.of(firm, 0), change);
        }
    }

    void endDay(long position) {
        limitedFrom.replaceAll((firm, earlier) -> position);
        lapsed.clear();
        if (hasLevelToCountEveryFirm()) {
            everyFirmFrom = position;
        }
    }

    /** A checkpoint's trial asks twice for each position, so it allocates nothing. */
    long hash() {
        return recount + hashOf(limited, 0) + hashOf(lapsed, LAPSED_KEYS);
    }

    private static long hashOf(BitSet firms, long firstKey) {
        long sum = 0;
        for (int firm = firms.nextSetBit(0); firm >= 0; firm = firms.nextSetBit(firm + 1)) {
            sum += Hashing.hash(firstKey + firm);
        }
        return sum;
    }

    void write(ByteWriter out) {
        var entries = new TreeMap<>(limitedFrom);
        lapsed.stream().forEach(firm -> entries.put(LAPSED_KEYS + firm, 0L));
        if (everyFirmFrom != 0) {
            entries.put(EVERY_FIRM_KEY, everyFirmFrom);
        }
        if (isRecounting()) {
            entries.put(RECOUNT_KEY, recount);
            entries.put(RECOUNT_FROM_KEY, recountFrom);
            entries.put(RECOUNTED_FIRM_KEY, (long) recountedFirm);
        }
        out.writeVarLong(entries.size());
        entries.forEach((key, position) -> {
            out.writeVarLong(key);
            out.writeVarLong(position);
        });
    }

    void read(ByteReader in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            int key = in.readVarInt();
            long position = in.readVarLong();
            int firm = key & SessionKey.MAX_FIRM;
            if (key == EVERY_FIRM_KEY) {
                everyFirmFrom = position;
            } else if (key == RECOUNT_KEY) {
                recount = position;
            } else if (key == RECOUNT_FROM_KEY) {
                recountFrom = position;
            } else if (key == RECOUNTED_FIRM_KEY) {
                recountedFirm = (int) position;
            } else if (key != firm) {
                lapsed.set(firm);
            } else {
                limited.set(firm);
                limitedFrom.put(firm, position);
            }
        }
    }
}
