package halyard.engine.sequencer;

import halyard.book.memory.SessionRows;
import halyard.book.memory.SessionRows.Column;
import halyard.orders.Control;
import halyard.orders.Generation;
import halyard.orders.GuardMarks;
import halyard.orders.SessionKey;
import halyard.orders.SessionValue;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: who holds each session, as of the journal's end. That is the highest {@link Generation} that has been journaled,
 * and nothing overrules it. It keeps only what the matcher lacks and reads the rest in place, so neither its memory nor a takeover
 * grows with the sessions that there have been.
 *
 * <p>Its invariants stop the replica if they fail: a session's generation only rises, and the matcher comes to the same one.
 */
final class Holders {
    /** What a connection's generation makes it. */
    enum Standing {
        /** It has none. It acts beside the holder, in no order with it. */
        SHARER,
        /** A higher one has been journaled, so only its cancels are taken. */
        PASSED,
        HOLDER,
        /** It is the highest yet, and is journaled ahead of whatever it does first. */
        SUCCESSOR
    }

    /** A session as the entry at {@code position} left it. {@code since} is a position too. */
    private record Holding(
            int session, long position, long generation, long since, long guardMark, long lastingMark, long rank) {}

    /** A resume may have lost this many of a session's logons, and its next program still outranks them. */
    private static final long RANKS_PER_ERA = 1 << 18;

    /** Feature level 7 kept a time of day in place of a guard's mark. */
    private static final long LEAST_DATE = 1_000_000_000_000_000L;

    private static final int CACHED_SESSIONS = 1 << 12;
    /** Spreads the firms, and keeps each one's sessions together. */
    private static final int FIRM_STRIDE = 2531;

    private static final long NO_SESSION = -1;

    private final Members members;
    /** Pairs of a session and its generation. The matcher writes a session's row for every report, so reading that is dear. */
    private final long[] cache = new long[2 * CACHED_SESSIONS];

    private final Int2ObjectHashMap<Holding> unmatched = new Int2ObjectHashMap<>();
    private final ArrayDeque<Holding> inOrder = new ArrayDeque<>();
    private @Nullable SessionRows matched;
    /**
     * The journal has each rank without this, so a new era lifts it however many there have been. The first lift passes the ranks that
     * 0.4.0 gave on other shards.
     */
    private long liftOfEra;

    Holders(Members members) {
        this.members = members;
        Arrays.fill(cache, NO_SESSION);
    }

    void reset(SessionRows rows, int era) {
        liftOfEra = (era + 1) * RANKS_PER_ERA;
        matched = rows;
        unmatched.clear();
        inOrder.clear();
        Arrays.fill(cache, NO_SESSION);
    }

    Standing standingOf(int session, long generation) {
        if (generation == Generation.NONE) {
            return Standing.SHARER;
        }
        long holder = generationOf(session);
        return generation == holder ? Standing.HOLDER : generation < holder ? Standing.PASSED : Standing.SUCCESSOR;
    }

    long generationOf(int session) {
        int at = cachedAt(session);
        if (cache[at] != session) {
            cache[at] = session;
            cache[at + 1] = findGeneration(session);
        }
        return cache[at + 1];
    }

    private static int cachedAt(int session) {
        return 2 * ((session + SessionKey.firm(session) * FIRM_STRIDE) & (CACHED_SESSIONS - 1));
    }

    private long findGeneration(int session) {
        Holding holding = unmatched.isEmpty() ? null : unmatched.get(session);
        return holding != null ? holding.generation : read(session, Column.GENERATION);
    }

    /** Of the entry that journaled the holder's generation. */
    long generationPositionOf(int session) {
        return holdingOf(session).since;
    }

    /** See {@link GuardMarks#decided}. */
    long guardMarkOf(int session) {
        Holding holding = holdingOf(session);
        return holding.guardMark > holding.since && holding.guardMark < LEAST_DATE ? holding.guardMark : 0;
    }

    /** See {@link GuardMarks#lasting}. */
    long lastingMarkOf(int session) {
        return holdingOf(session).lastingMark;
    }

    void markGuard(int session, GuardMarks.Kind kind, long position) {
        Holding last = holdingOf(session);
        boolean lasts = kind == GuardMarks.Kind.LASTING;
        long guardMark = lasts ? last.guardMark : position;
        long lastingMark = lasts ? position : last.lastingMark;
        keep(new Holding(session, position, last.generation, last.since, guardMark, lastingMark, last.rank));
    }

    /** Whether an action is not the holding program's, once it has been sequenced. */
    boolean isShared(Attempt attempt) {
        return switch (attempt.standing) {
            case SHARER -> true;
            case PASSED -> !Generation.areOfOneProgram(attempt.generation, generationOf(attempt.action.session));
            case HOLDER, SUCCESSOR -> false;
        };
    }

    /** The entry that makes a successor the holder. */
    Control succession(int session, long generation) {
        long holder = generationOf(session);
        require(generation > holder, "a generation that doesn't rise was to be journaled");
        SessionValue value = SessionValue.generation(session, generation);
        return new Control.SetSessionValues(
                holder != Generation.NONE && Generation.areOfOneProgram(generation, holder)
                        ? List.of(value)
                        : List.of(value, SessionValue.program(session, generation)));
    }

    /** For a new program: above every rank that this shard has given, in lost history too, or has seen act. */
    long nextRankOf(int session) {
        Holding holding = holdingOf(session);
        return Math.max(holding.rank + liftOfEra, Generation.rankOf(holding.generation)) + 1;
    }

    /** The entry that gives a rank, which must be at least the {@linkplain #nextRankOf next}. */
    Control ranking(int session, long rank) {
        return new Control.SetSessionValues(List.of(SessionValue.rank(session, rank - liftOfEra)));
    }

    /** Hears each control that follows the matched ones. While those are being inherited, the matcher may be ahead. */
    void note(Control control, long position) {
        if (control instanceof Control.SetSessionValues set) {
            set.values().forEach(value -> note(value, position));
        }
    }

    void onMatched(long position) {
        while (!inOrder.isEmpty() && inOrder.getFirst().position <= position) {
            Holding holding = inOrder.removeFirst();
            require(
                    read(holding.session, Column.GENERATION) >= holding.generation,
                    "the matcher has missed a generation");
            unmatched.remove(holding.session, holding);
        }
    }

    private void note(SessionValue value, long position) {
        int session = value.session();
        if (value.slot() == SessionValue.Slot.RANK) {
            Holding last = holdingOf(session);
            long rank = Math.max(last.rank, value.version());
            keep(new Holding(session, position, last.generation, last.since, last.guardMark, last.lastingMark, rank));
        } else if (value.slot() == SessionValue.Slot.GENERATION && value.version() > generationOf(session)) {
            Holding last = holdingOf(session);
            keep(new Holding(
                    session, position, value.version(), position, last.guardMark, last.lastingMark, last.rank));
            dismissBelow(session, value.version());
        }
    }

    /** A connection that has been passed must not trade on other shards, or keep its session's guard alive. */
    private void dismissBelow(int session, long generation) {
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            if (member.generation != Generation.NONE && member.generation < generation) {
                member.lease.replies.laterGeneration(session, generation);
            }
        }
    }

    private void keep(Holding holding) {
        unmatched.put(holding.session, holding);
        inOrder.add(holding);
        cache[cachedAt(holding.session)] = NO_SESSION;
    }

    /** The matcher writes a generation last, so one that is read first comes with its position. */
    private Holding holdingOf(int session) {
        Holding holding = unmatched.get(session);
        return holding != null
                ? holding
                : new Holding(
                        session,
                        0,
                        read(session, Column.GENERATION),
                        read(session, Column.GENERATION_POSITION),
                        read(session, Column.GUARD_MARK),
                        read(session, Column.LASTING_GUARD_MARK),
                        read(session, Column.RANK));
    }

    private long read(int session, Column column) {
        return matched == null ? 0 : matched.get(session, column);
    }

    private static void require(boolean invariant, String breach) {
        if (!invariant) {
            throw new IllegalStateException(breach);
        }
    }
}
