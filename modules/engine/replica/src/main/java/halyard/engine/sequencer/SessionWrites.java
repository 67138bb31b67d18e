package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.orders.Control;
import halyard.orders.SessionKey;
import halyard.orders.SessionValue;
import halyard.shardprotocol.SessionWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** On the primary: journals the values that gateways keep in sessions' records, and answers once they are matched. */
public final class SessionWrites {
    /** A gateway has one message under way, but sends another if that is not answered in time. */
    private static final int MAX_MESSAGES = 1024;

    private static final int ENTRIES_A_TURN = 256;
    private static final long RETRY_NS = 1_000_000;

    private static final class Message {
        final long request;
        final int epoch;
        final List<Integer> sessions;
        final ArrayDeque<SessionWrite> left;
        final Replies replies;
        /** Once the matcher is here, it has all that the values were judged by. */
        long journalEnd;

        Message(long request, int epoch, List<SessionWrite> writes, Replies replies) {
            this.request = request;
            this.epoch = epoch;
            this.replies = replies;
            sessions = writes.stream().map(write -> write.value().session()).toList();
            left = new ArrayDeque<>(writes);
        }
    }

    private final MatcherView matcher;
    private final Sequencer sequencer;
    private final Admission admission;
    private final Room room;
    private final ArrayDeque<Message> messages = new ArrayDeque<>();

    public SessionWrites(MatcherView matcher, Sequencer sequencer, Admission admission, Room room) {
        this.matcher = matcher;
        this.sequencer = sequencer;
        this.admission = admission;
        this.room = room;
    }

    /** A value that the disks have no room for is left out, which its writer can tell from the record. */
    void onMessage(long request, int epoch, List<SessionWrite> writes, Replies replies) {
        if (!isOpenIn(epoch) || messages.size() == MAX_MESSAGES) {
            replies.queryFailed(request);
            return;
        }
        var message = new Message(request, epoch, writes, replies);
        message.left.removeIf(
                write -> !room.admitsSessionValue(SessionKey.firm(write.value().session())));
        messages.add(message);
    }

    /** A firm's risk controls share its values' ration of a nearly full disk. */
    boolean admitsOneOf(int firm) {
        return room.admitsSessionValue(firm);
    }

    public boolean isIdle() {
        return messages.isEmpty();
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {
        if (messages.isEmpty()) {
            return Long.MAX_VALUE;
        }
        int budget = ENTRIES_A_TURN;
        for (var each = messages.iterator(); each.hasNext(); ) {
            Message message = each.next();
            if (!isOpenIn(message.epoch)) {
                message.replies.queryFailed(message.request);
                each.remove();
            } else if (!message.left.isEmpty()) {
                budget -= append(message, budget);
            } else if (message.journalEnd <= matcher.offset()) {
                answer(message);
                each.remove();
            }
        }
        return nowNs + RETRY_NS;
    }

    private boolean isOpenIn(int epoch) {
        return admission.isOpen() && sequencer.isReadyIn(epoch);
    }

    /** Returns how many entries it made. */
    private int append(Message message, int most) {
        int count = 0;
        for (;
                count < most
                        && !message.left.isEmpty()
                        && sequencer.hasRoom(true, Control.SetSessionValues.MAX_ENCODED_LENGTH);
                count++) {
            Control entry = takeEntry(message.left);
            if (entry != null) {
                sequencer.append(entry, Control.SetSessionValues.MAX_ENCODED_LENGTH);
            }
            message.journalEnd = sequencer.end();
        }
        return count;
    }

    /** Null for a generation that is not a successor's, and for values that only passed connections want. */
    private @Nullable Control takeEntry(ArrayDeque<SessionWrite> left) {
        if (!isClaim(left.getFirst())) {
            List<SessionValue> values = takeValues(left);
            return values.isEmpty() ? null : new Control.SetSessionValues(values);
        }
        SessionValue claim = left.removeFirst().value();
        Holders holders = sequencer.holders();
        return holders.standingOf(claim.session(), claim.version()) == Holders.Standing.SUCCESSOR
                ? holders.succession(claim.session(), claim.version())
                : null;
    }

    /** As many as fit one entry, up to a generation, which changes how the rest are judged. */
    private List<SessionValue> takeValues(ArrayDeque<SessionWrite> left) {
        var taken = new ArrayList<SessionValue>();
        int space = Control.SetSessionValues.MAX_ENCODED_LENGTH - 2;
        while (!left.isEmpty()
                && !isClaim(left.getFirst())
                && left.getFirst().value().maxEncodedLength() <= space) {
            SessionWrite write = left.removeFirst();
            SessionValue value = write.value();
            if (sequencer.holders().standingOf(value.session(), write.generation()) != Holders.Standing.PASSED) {
                space -= value.maxEncodedLength();
                taken.add(value);
            }
        }
        return taken;
    }

    private static boolean isClaim(SessionWrite write) {
        return write.value().slot() == SessionValue.Slot.GENERATION;
    }

    private void answer(Message message) {
        matcher.ask(
                stage -> stage.parts().matcher().state().recordsOf(message.sessions),
                records -> message.replies.sessions(message.request, records));
    }
}
