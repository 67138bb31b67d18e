package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.orders.Control;
import halyard.orders.Generation;
import halyard.orders.SessionValue;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;

/** On the primary: each session's {@link Generation} as of the journal's end. */
final class Generations {
    private final Members members;
    private final Long2LongHashMap bySession = new Long2LongHashMap(Generation.NONE);
    private final Long2LongHashMap ranks = new Long2LongHashMap(0);

    Generations(Members members) {
        this.members = members;
    }

    long of(int session) {
        return bySession.get(session);
    }

    boolean hasPassed(int session, long generation) {
        return generation != Generation.NONE && generation < of(session);
    }

    /** Whether the next program to start would be ranked above it. */
    boolean knowsRankOf(int session, long generation) {
        return Generation.rankOf(generation) <= ranks.get(session);
    }

    /** Tells a gateway which generation has passed its connection, and whether that one's program is still connected. */
    void tellLater(Replies to, int session) {
        boolean isConnected = false;
        for (Lease.Member member = members.firstOf(session); member != null; member = member.next) {
            isConnected |= member.lease.isLive && member.generation >= of(session);
        }
        to.laterGeneration(session, of(session), isConnected);
    }

    void reset(List<SessionValue> matched) {
        bySession.clear();
        ranks.clear();
        matched.forEach(this::raise);
    }

    /** Hears each control that follows the matched ones. */
    void note(Control control) {
        if (control instanceof Control.SetSessionValues set) {
            set.values().forEach(this::raise);
        }
    }

    /** A connection that has been passed must not keep its session's guard alive, so its gateway is told to end it. */
    boolean dismisses(Lease.Member member) {
        boolean dismisses = member.graceMs != 0 && hasPassed(member.session, member.generation);
        if (dismisses) {
            tellLater(member.lease.replies, member.session);
        }
        return dismisses;
    }

    private void raise(SessionValue value) {
        if (value.slot() == SessionValue.Slot.RANK) {
            ranks.put(
                    value.session(),
                    Objects.requireNonNull(value.after(ranks.get(value.session())))
                            .version());
        } else if (value.slot() == SessionValue.Slot.GENERATION && value.after(of(value.session())) != null) {
            bySession.put(value.session(), value.version());
            for (Lease.Member member = members.firstOf(value.session()); member != null; member = member.next) {
                dismisses(member);
            }
        }
    }
}
