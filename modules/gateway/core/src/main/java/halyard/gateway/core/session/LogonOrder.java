package halyard.gateway.core.session;

import halyard.gateway.core.directory.Login;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import halyard.shardprotocol.ProgramStart;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives each session to its client that started last, or else to its connection that was opened last. A logon can be read
 * long after it was sent, when its program has ended or dialled again, and a client that it superseded would stop for a
 * rival that isn't there.
 */
public final class LogonOrder {
    /** A client pings at least once a second. */
    public static final long RESPONSIVE_NS = 1_500_000_000;

    /** Why a connection that {@linkplain Ticket#outranksTaker outranks its taker} is closed. */
    public static final String TAKEN_BY_EARLIER = "an earlier client took the session; log on again with the cursors";

    /** A dead client's last bytes may arrive this long after its successor's logon. */
    private static final long IN_FLIGHT_NS = 100_000_000;

    /** Of one session's superseded connections, no more than this wait to be told why. The oldest must dial again. */
    private static final int MAX_WAITING = 8;

    /**
     * What a logon says of its program.
     *
     * @param startedMicros by its own clock, or 0
     * @param generation any that it has had, or {@link Generation#NONE}
     * @param isNew it asks for its first generation
     */
    public record Program(long startedMicros, long generation, boolean isNew, ProgramStart start) {
        /** Their own clocks decide only where the venue has not ranked the two. */
        boolean isLaterThan(Program other) {
            long rank = Generation.rankOf(generation);
            long otherRank = Generation.rankOf(other.generation);
            return (rank != 0 && otherRank != 0 && rank != otherRank)
                    ? start.isAfter(other.start) || (rank > otherRank && !other.start.isAfter(start))
                    : startedMicros > other.startedMicros;
        }

        boolean outranks(Program other) {
            return start.isAfter(other.start)
                    || (other.generation != Generation.NONE
                            && Generation.rankOf(generation) > Generation.rankOf(other.generation));
        }
    }

    /** Why a logon doesn't get its session. */
    public record Refusal(EndCause cause, String reason) {}

    /** What a connection that has lost its session knows of the client that took it. */
    public enum Rival {
        ALIVE,
        GONE,
        UNPROVEN
    }

    private static final Refusal OUTRUN =
            new Refusal(EndCause.UNAVAILABLE, "a newer connection has this session; to take it, connect again");
    private static final Refusal DISPUTED =
            new Refusal(EndCause.UNAVAILABLE, "a client that started later has this session, unless it has ended");
    private static final Refusal REPLACED =
            new Refusal(EndCause.SUPERSEDED, "a client that started later has this session");

    private static final AtomicLong LAST_SERIAL = new AtomicLong();

    private final Int2ObjectHashMap<Ticket> holders = new Int2ObjectHashMap<>();

    /** For a connection that has just opened, on any thread. */
    public static long nextSerial() {
        return LAST_SERIAL.incrementAndGet();
    }

    /** {@code silenceNs} is the time since the connection last brought anything. */
    public Ticket issue(long serial, LongSupplier silenceNs) {
        return new Ticket(serial, silenceNs);
    }

    /** One connection's place in the order. */
    public final class Ticket {
        private final long serial;
        private final LongSupplier silenceNs;
        private int key;
        private Program program = new Program(0, Generation.NONE, false, ProgramStart.UNKNOWN);
        private boolean isStartSure;
        // The latest client to be refused for this one's sake, and since when.
        private long refusedStartMicros;
        private long refusedNs;
        /** The connection that took its session. */
        private @Nullable Ticket taker;

        private long holdsSinceNs;

        private Ticket(long serial, LongSupplier silenceNs) {
            this.serial = serial;
            this.silenceNs = silenceNs;
        }

        /** Returns null if it now has the session. */
        public @Nullable Refusal take(Login login, int number, Program itsProgram, long nowNs) {
            if (number == 0) {
                return null;
            }
            key = SessionKey.of(login.firm().id(), number);
            program = itsProgram;
            Ticket holder = holders.get(key);
            Refusal refusal = holder == null ? null : holder.judge(this, nowNs);
            if (refusal == null) {
                holders.put(key, this);
                holdsSinceNs = nowNs;
            }
            if (refusal == null && holder != null) {
                holder.taker = this;
            }
            return refusal;
        }

        public void onOffer(long generation) {
            program = new Program(program.startedMicros, generation, false, program.start);
        }

        /** A binary logon may have been held up, which makes its program seem younger. A later message corrects that. */
        public void onStart(ProgramStart start) {
            program = new Program(program.startedMicros, program.generation, program.isNew, start);
            isStartSure = true;
        }

        public void release() {
            holders.remove(key, this);
        }

        /** Whether it lost its session to a lower rank or an earlier program. The shards may stop that one, so this one must dial again. */
        public boolean outranksTaker() {
            return taker != null && program.outranks(taker.program);
        }

        /** For one that was superseded. Unless the holder says that it started later, its logon may be a dead program's, or this one's own. */
        public Rival rival(long nowNs) {
            Ticket holder = holders.get(key);
            if (holder == null || !isShortlyBefore(holder)) {
                return Rival.GONE;
            }
            if ((program.startedMicros != 0
                            && holder.program.startedMicros > program.startedMicros
                            && !program.isLaterThan(holder.program))
                    || holder.hasLivedSince(holder.holdsSinceNs, nowNs)) {
                return Rival.ALIVE;
            }
            return holder.silenceNs.getAsLong() > RESPONSIVE_NS ? Rival.GONE : Rival.UNPROVEN;
        }

        private boolean isShortlyBefore(Ticket holder) {
            Ticket next = taker;
            for (int i = 1; i < MAX_WAITING && next != null && !next.equals(holder); i++) {
                next = next.taker;
            }
            return holder.equals(next);
        }

        private boolean hasLivedSince(long sinceNs, long nowNs) {
            return nowNs - sinceNs - silenceNs.getAsLong() > IN_FLIGHT_NS;
        }

        /** Clients' clocks may be wrong, so a holder stops another for good only by a sign of life since it came. */
        private @Nullable Refusal judge(Ticket other, long nowNs) {
            long otherStart = other.program.startedMicros;
            if (program.startedMicros == 0 || otherStart == 0 || program.startedMicros == otherStart) {
                return serial > other.serial ? OUTRUN : null;
            }
            boolean isOtherEarlier = isStartSure && program.start.isAfter(other.program.start);
            boolean awaitsHigherRank = program.isNew && other.program.generation != Generation.NONE;
            boolean isOtherLater =
                    awaitsHigherRank ? other.program.start.isAfter(program.start) : other.program.isLaterThan(program);
            if ((isOtherLater && !isOtherEarlier) || silenceNs.getAsLong() > RESPONSIVE_NS) {
                return null;
            }
            if (refusedStartMicros != otherStart) {
                refusedStartMicros = otherStart;
                refusedNs = nowNs;
            } else if (other.program.isNew && !program.isNew && !isOtherEarlier) {
                return null; // It has dialled again, so it lives, and its clock is behind.
            }
            return hasLivedSince(refusedNs, nowNs) ? REPLACED : DISPUTED;
        }
    }
}
