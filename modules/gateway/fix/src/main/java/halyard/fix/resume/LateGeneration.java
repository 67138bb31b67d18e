package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.orders.Generation;

/**
 * The generation on a shard that answered after the Logon. The client may have moved by then, and this connection must
 * not outrank its successor. So it counts only once the client has answered a TestRequest that was sent after the mark.
 */
final class LateGeneration {
    private final SessionContext context;
    private final long generation;
    private final String testId;
    private long askNs = Long.MIN_VALUE;

    LateGeneration(SessionContext context, int shard, long generation) {
        this.context = context;
        this.generation = generation;
        testId = "shard-" + shard + "-" + Long.toString(generation, Character.MAX_RADIX);
    }

    /** It asks again, since a gap fill may replace the question or its answer. */
    void askIfDue() {
        if (context.core().awakeNs() >= askNs) {
            askNs = context.core().awakeNs() + Marks.ASK_AGAIN_NS;
            context.sender().begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, testId);
            context.sender().send();
        }
    }

    /** {@link Generation#NONE} for the answer to another TestRequest. */
    long provenBy(CharSequence answeredId) {
        return testId.contentEquals(answeredId) ? generation : Generation.NONE;
    }
}
