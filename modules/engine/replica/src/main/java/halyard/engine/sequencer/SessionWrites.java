package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.orders.Control;
import halyard.orders.SessionKey;
import halyard.orders.SessionValue;
import java.util.ArrayDeque;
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
        final ArrayDeque<SessionValue> left;
        final Replies replies;
        /** Once the matcher is here, it has all that the values were judged by. */
        long journalEnd;

        Message(long request, int epoch, List<SessionValue> values, Replies replies) {
            this.request = request;
            this.epoch = epoch;
            this.replies = replies;
            sessions = values.stream().map(SessionValue::session).toList();
            left = new ArrayDeque<>(values);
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
    void onMessage(long request, int epoch, List<SessionValue> values, Replies replies) {
        if (!isOpenIn(epoch) || messages.size() == MAX_MESSAGES) {
            replies.queryFailed(request);
            return;
        }
        var message = new Message(request, epoch, values, replies);
        message.left.removeIf(value -> !room.admitsSessionValue(SessionKey.firm(value.session())));
        messages.add(message);
    }

    /** A firm's risk controls share its values' ration of a nearly full disk. */
    boolean admitsOneOf(int firm) {
        return room.admitsSessionValue(firm);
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

    /** Null for a generation that is not a successor's. */
    private @Nullable Control takeEntry(ArrayDeque<SessionValue> left) {
        if (left.getFirst().slot() != SessionValue.Slot.GENERATION) {
            return Control.SetSessionValues.takeFrom(left);
        }
        SessionValue claim = left.removeFirst();
        Holders holders = sequencer.holders();
        return holders.standingOf(claim.session(), claim.version()) == Holders.Standing.SUCCESSOR
                ? holders.succession(claim.session(), claim.version())
                : null;
    }

    private void answer(Message message) {
        matcher.ask(
                stage -> stage.parts().matcher().state().recordsOf(message.sessions),
                records -> message.replies.sessions(message.request, records));
    }
}
