package halyard.simulator;

import halyard.client.Ack;
import halyard.client.Failure;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Checks what the library told its callers against the history. Each program's calls stand on a shard in their order, none
 * that was called rejected is there, and a receipt is a repeat exactly if another call made its event.
 */
final class CallAudit {
    /** One call of the library. A caller that submits an action again makes another. */
    static final class Call {
        private final Object program;
        private final int session;
        private final int number;
        private final ScopedId id;
        private boolean keepsItsPlace;
        private int attemptTag = Action.NO_ATTEMPT;
        private boolean wasInDoubt;
        private boolean isRejected;
        private @Nullable Receipt receipt;

        private Call(Object program, int session, int number, Action action) {
            this.program = program;
            this.session = session;
            this.number = number;
            id = ScopedId.of(action);
            keepsItsPlace = action.kind != ActionKind.CANCEL;
        }

        void onAttempt(Action action) {
            attemptTag = action.attemptTag;
        }

        /** A sharer's earlier connection may still deliver it. */
        void onUnknown(boolean isSharers) {
            wasInDoubt = true;
            keepsItsPlace &= !isSharers;
        }

        void onAcked(Ack ack) {
            receipt = new Receipt(ack.epoch, ack.position, ack.repeat);
        }

        void onFailed(Failure failure) {
            isRejected = failure.kind() == Failure.Kind.REJECTED;
        }

        @Override
        public String toString() {
            return "session " + session + "'s call " + number + " of " + id;
        }
    }

    private record Receipt(int epoch, long position, boolean isRepeat) {}

    private final SimulatedVenue venue;
    private final Map<ScopedId, List<Call>> callsById = new HashMap<>();
    private int count;

    CallAudit(SimulatedVenue venue) {
        this.venue = venue;
    }

    Call onCall(Object program, int session, Action action) {
        var call = new Call(program, session, ++count, action);
        callsById.computeIfAbsent(call.id, id -> new ArrayList<>()).add(call);
        return call;
    }

    /** A receipt for what an operator has cut off says nothing of the history that stands. */
    void verify() {
        for (int shard = 0; shard < venue.venue.shardCount(); shard++) {
            var latestByProgram = new HashMap<Object, Call>();
            HistoryReader.read(venue, shard, event -> {
                if (!event.beginsAnswer()) {
                    return;
                }
                for (Call call : callsById.getOrDefault(ScopedId.of(event.action), List.of())) {
                    boolean madeIt = call.attemptTag == event.action.attemptTag;
                    Receipt told = call.receipt;
                    if (told != null && told.epoch == event.epoch && told.position == event.position) {
                        require(told.isRepeat != madeIt, call, madeIt ? "was called a repeat" : "was called no repeat");
                    }
                    require(!(madeIt && call.isRejected), call, "was called rejected, and has been sequenced");
                    if (madeIt && call.keepsItsPlace) {
                        Call before = latestByProgram.put(call.program, call);
                        require(before == null || before.number < call.number, call, "was sequenced behind " + before);
                    }
                }
            });
        }
        callsById.values().stream()
                .flatMap(List::stream)
                .forEach(call -> venue.tally.add(Milestone.DISPROVED, call.wasInDoubt && call.isRejected ? 1 : 0));
    }

    private static void require(boolean holds, Call call, String otherwise) {
        if (!holds) {
            throw new SimulationFailure(call + " " + otherwise);
        }
    }
}
