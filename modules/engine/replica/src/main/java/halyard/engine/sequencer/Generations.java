package halyard.engine.sequencer;

import halyard.book.SessionRows;
import halyard.engine.Replies;
import halyard.orders.Control;
import halyard.orders.FeatureLevel;
import halyard.orders.Generation;
import halyard.orders.HolderStart;
import halyard.orders.SessionValue;
import halyard.replication.AgreedClock;
import halyard.shardprotocol.RivalProgram;
import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: each session's {@link Generation} as of the journal's end. Ranks follow the order in which programs
 * reached the shards, so a higher number is also refused if a lower one's program is known to have started later.
 */
final class Generations {
    /** Well above what two primaries' agreed clocks differ by. */
    private static final long SKEW_MICROS = 500_000;

    private final Members members;
    private final AgreedClock clock;
    private final StampTimeline stamps;
    private final RisingNumbers bySession = new RisingNumbers();
    /** A rank may prove higher once it is matched. */
    private final RisingNumbers ranks = new RisingNumbers();
    /** The program that has acted last, if a gateway has named it to this primary. */
    private final Int2ObjectHashMap<Program> holders = new Int2ObjectHashMap<>();

    private long ledSinceNs;

    Generations(Members members, AgreedClock clock, StampTimeline stamps) {
        this.stamps = stamps;
        this.clock = clock;
        this.members = members;
    }

    long of(int session) {
        return bySession.of(session);
    }

    /** Its gateway is told why. */
    boolean refuses(Attempt attempt) {
        int session = attempt.action.session;
        if (attempt.generation == Generation.NONE || attempt.generation == of(session)) {
            return false;
        }
        return tellIfPassed(attempt.from.direct, session, programOf(attempt));
    }

    /** What to journal ahead of a higher generation's first action. */
    SessionValue valueOf(Attempt attempt, int featureLevel) {
        int session = attempt.action.session;
        if (featureLevel < FeatureLevel.SESSION_HOLDERS) {
            return SessionValue.generation(session, attempt.generation);
        }
        Program holder = programOf(attempt);
        var start = new HolderStart(
                clock.microsAt(holder.earliestStartNs()) / 1000,
                holder.owns(of(session)) ? bySession.startOf(session).clearedRank() : 0);
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            if (!holder.startedAfter(member.program)) {
                start = start.clearing(relativeRank(member.program, attempt.generation));
            }
        }
        return SessionValue.generation(session, attempt.generation, start);
    }

    /** Counts the holder's rank as 1. It is 0 unless the program is another one, with a higher generation. */
    private static long relativeRank(Program program, long holdersGeneration) {
        return program.generation() > holdersGeneration && !program.owns(holdersGeneration)
                ? Generation.rankOf(program.generation()) - Generation.rankOf(holdersGeneration) + 1
                : 0;
    }

    private static Program programOf(Attempt attempt) {
        Lease.Member member = attempt.lease().members.get(attempt.action.session);
        return member != null && member.program.owns(attempt.generation)
                ? new Program(attempt.generation, member.program.start(), member.program.clock())
                : Program.undated(attempt.generation);
    }

    void onArrival(Lease.Member member) {
        if (of(member.session) != Generation.NONE && member.program.owns(of(member.session))) {
            holders.putIfAbsent(member.session, member.program);
        }
    }

    /**
     * What the journal lacks about a program that has arrived. Its rank puts the next one to start above it. That it is not
     * earlier than the holder is settled now, since the clock may be set before another primary could judge.
     */
    List<SessionValue> newsOf(Lease.Member member) {
        int session = member.session;
        var news = new ArrayList<SessionValue>();
        long rank = Generation.rankOf(member.program.generation());
        if (rank > ranks.of(session)) {
            news.add(SessionValue.rank(session, rank));
        }
        HolderStart start = bySession.startOf(session);
        HolderStart cleared = start.clearing(relativeRank(member.program, of(session)));
        if (!cleared.equals(start) && !hasLaterHolder(session, member.program)) {
            news.add(SessionValue.generation(session, of(session), cleared));
        }
        return news;
    }

    void reset(SessionRows matched, long nowNs) {
        ledSinceNs = nowNs;
        bySession.reset(
                session -> matched.get(session, SessionRows.Column.GENERATION),
                session -> matched.get(session, SessionRows.Column.PROGRAM_START));
        ranks.reset(session -> matched.get(session, SessionRows.Column.RANK), session -> 0);
        holders.clear();
    }

    /** Hears each control that follows the matched ones. */
    void note(Control control) {
        if (control instanceof Control.SetSessionValues set) {
            set.values().forEach(this::raise);
        }
    }

    /**
     * A connection that has been passed must not trade on other shards or keep its session's guard alive, so its gateway is told
     * to end it. Without a guard, it stays for as long as its rival only listens.
     */
    boolean dismisses(Lease.Member member) {
        return member.program.generation() != Generation.NONE
                && (member.graceMs != 0
                        || member.program.generation() < of(member.session)
                        || hasLaterHolder(member.session, member.program))
                && tellIfPassed(member.lease.replies, member.session, member.program);
    }

    boolean isPassed(int session, Program program) {
        return program.generation() != Generation.NONE && rivalOf(session, program) != null;
    }

    private @Nullable RivalProgram rivalOf(int session, Program program) {
        return program.generation() < of(session) ? higherRival(session, program) : laterRival(session, program);
    }

    private boolean tellIfPassed(Replies to, int session, Program program) {
        RivalProgram rival = rivalOf(session, program);
        if (rival != null) {
            to.laterGeneration(session, program.generation(), rival);
        }
        return rival != null;
    }

    private RivalProgram higherRival(int session, Program program) {
        boolean keepsSession = hasLaterHolder(session, program);
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            keepsSession |= isContending(member);
        }
        return new RivalProgram(of(session), keepsSession, program.startedAfter(holderOf(session)));
    }

    private @Nullable RivalProgram laterRival(int session, Program program) {
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            Program other = member.program;
            if (isContending(member) && other.generation() < program.generation() && other.startedAfter(program)) {
                return new RivalProgram(other.generation(), true, false);
            }
        }
        return hasLaterHolder(session, program) ? new RivalProgram(of(session), true, false) : null;
    }

    /** Whether the program that has acted last started later. That one keeps the session even while it is away. */
    private boolean hasLaterHolder(int session, Program program) {
        if (program.owns(of(session))) {
            return false;
        }
        return holders.containsKey(session)
                ? holderOf(session).startedAfter(program)
                : startedBeforeJournaled(session, program);
    }

    /** Whatever the clocks say, a program that has started under this primary is later than any that only an earlier one knew. */
    private boolean startedBeforeJournaled(int session, Program program) {
        HolderStart start = bySession.startOf(session);
        long rank = relativeRank(program, of(session));
        long holdersMicros = start.millis() * 1000 - SKEW_MICROS;
        return holdersMicros > 0
                && (rank == 0 || rank != start.clearedRank())
                && holdersMicros < clock.microsAt(ledSinceNs)
                && holdersMicros > shardMicrosAt(program.latestStartNs());
    }

    /** The stamps show what the clock read then, if it has been set back since. */
    private long shardMicrosAt(long pastNs) {
        Stamp reached = stamps.reachedBy(Math.min(pastNs, ledSinceNs));
        boolean isATime = reached.compareTo(Stamp.endOf(reached.epoch())) < 0;
        return Math.max(clock.microsAt(pastNs), isATime ? reached.micros() : 0);
    }

    /** Whether it is connected, with a generation that no higher one has passed. */
    private boolean isContending(Lease.Member member) {
        return member.lease.isLive && member.program.generation() >= Math.max(1, of(member.session));
    }

    private Program holderOf(int session) {
        return holders.getOrDefault(session, Program.NONE);
    }

    private void raise(SessionValue value) {
        if (value.slot() == SessionValue.Slot.RANK) {
            ranks.raise(value);
        } else if (value.slot() == SessionValue.Slot.GENERATION && bySession.raise(value)) {
            holders.remove(value.session());
            for (Lease.Member member = members.firstOf(value.session()); member != null; member = member.next) {
                onArrival(member);
            }
            for (Lease.Member member = members.firstOf(value.session()); member != null; member = member.next) {
                dismisses(member);
            }
        }
    }
}
