package halyard.engine.sequencer;

import halyard.book.SessionRows;
import halyard.engine.Replies;
import halyard.orders.Control;
import halyard.orders.Generation;
import halyard.orders.SessionValue;
import halyard.shardprotocol.RivalProgram;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: each session's {@link Generation} as of the journal's end. Ranks follow the order in which programs
 * reached the shards, so a higher number is also refused if a lower one's program is known to have started later.
 */
final class Generations {
    private final Members members;
    private final RisingNumbers bySession = new RisingNumbers();
    /** A rank may prove higher once it is matched. */
    private final RisingNumbers ranks = new RisingNumbers();
    /** The program that has acted last, if a gateway has named it to this primary. */
    private final Int2ObjectHashMap<Program> holders = new Int2ObjectHashMap<>();

    Generations(Members members) {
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
        Lease.Member member = attempt.lease().members.get(session);
        Program program = member != null && member.program.owns(attempt.generation)
                ? new Program(attempt.generation, member.program.start(), member.program.clock())
                : Program.undated(attempt.generation);
        return tellIfPassed(attempt.from.direct, session, program);
    }

    void onArrival(Lease.Member member) {
        if (of(member.session) != Generation.NONE && member.program.owns(of(member.session))) {
            holders.putIfAbsent(member.session, member.program);
        }
    }

    /** Whether the next program to start would be ranked above it. */
    boolean knowsRankOf(int session, long generation) {
        return Generation.rankOf(generation) <= ranks.of(session);
    }

    void reset(SessionRows matched) {
        bySession.reset(session -> matched.get(session, SessionRows.Column.GENERATION));
        ranks.reset(session -> matched.get(session, SessionRows.Column.RANK));
        holders.clear();
    }

    /** Hears each control that follows the matched ones. */
    void note(Control control) {
        if (control instanceof Control.SetSessionValues set) {
            set.values().forEach(this::raise);
        }
    }

    /** A connection that has been passed must not keep its session's guard alive, so its gateway is told to end it. */
    boolean dismisses(Lease.Member member) {
        return member.graceMs != 0
                && member.program.generation() != Generation.NONE
                && tellIfPassed(member.lease.replies, member.session, member.program);
    }

    private boolean tellIfPassed(Replies to, int session, Program program) {
        RivalProgram rival =
                program.generation() < of(session) ? higherRival(session, program) : laterRival(session, program);
        if (rival != null) {
            to.laterGeneration(session, program.generation(), rival);
        }
        return rival != null;
    }

    private RivalProgram higherRival(int session, Program program) {
        boolean isConnected = false;
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            isConnected |= isContending(member);
        }
        return new RivalProgram(of(session), isConnected, program.startedAfter(holderOf(session)));
    }

    private @Nullable RivalProgram laterRival(int session, Program program) {
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            Program other = member.program;
            if (isContending(member) && other.generation() < program.generation() && other.startedAfter(program)) {
                return new RivalProgram(other.generation(), true, false);
            }
        }
        return of(session) < program.generation() && holderOf(session).startedAfter(program)
                ? new RivalProgram(of(session), false, false)
                : null;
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
