package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.Generation;
import halyard.orders.SessionValue;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** On the primary: each session's {@link Generation} as of the journal's end. */
final class Generations {
    private final Members members;
    private final Long2LongHashMap bySession = new Long2LongHashMap(Generation.NONE);

    Generations(Members members) {
        this.members = members;
    }

    long of(int session) {
        return bySession.get(session);
    }

    boolean hasPassed(int session, long generation) {
        return generation != Generation.NONE && generation < of(session);
    }

    void reset(List<SessionValue> matched) {
        bySession.clear();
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
            member.lease.replies.laterGeneration(member.session, of(member.session));
        }
        return dismisses;
    }

    private void raise(SessionValue value) {
        if (value.slot() == SessionValue.Slot.GENERATION && value.follows(of(value.session()))) {
            bySession.put(value.session(), value.version());
            for (Lease.Member member = members.firstOf(value.session()); member != null; member = member.next) {
                dismisses(member);
            }
        }
    }
}
