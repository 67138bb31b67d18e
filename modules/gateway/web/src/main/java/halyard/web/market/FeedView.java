package halyard.web.market;

import halyard.gateway.base.EndCause;
import halyard.gateway.base.FairPlaces;
import halyard.gateway.directory.Login;
import halyard.gateway.queries.Freshness;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Something worked out from one shard's public feed. It answers only once it has read all that was acked before the
 * question, and ends when nobody has asked for a while.
 */
abstract class FeedView extends QuietClient {
    private static final long IDLE_LIMIT_NS = 60_000_000_000L;
    private static final int MAX_WAITING = 256;
    private static final int RETRY_MS = 100;
    private static final int ROOM_RETRY_MS = 1000;

    final GatewayCore core;
    final int shard;
    final Session session;

    private final Runnable onClosed;
    private final ArrayDeque<Question> waiting = new ArrayDeque<>();
    private final FairPlaces places = new FairPlaces(MAX_WAITING);
    private long askedNs;
    private long polls;
    private boolean ended;
    private boolean gaveUp;

    FeedView(GatewayCore core, int shard, Runnable onClosed) {
        this.core = core;
        this.shard = shard;
        this.onClosed = onClosed;
        session = core.open(Login.PUBLIC, 0, List.of(), this);
    }

    static void rejectForRoom(Reply reply) {
        reply.reject(RejectCause.OVERLOAD, ROOM_RETRY_MS, null);
    }

    /** Whether it holds all that happened up to {@link #position}, and nothing later. */
    abstract boolean isWhole();

    /** Frees what it holds. */
    abstract void clear();

    /** Comes before a question and at each tick, when the session may be called. */
    void prepare() {}

    long position() {
        return session.feed.position(shard);
    }

    /** An answer of null puts the question off until the next poll. */
    final void ask(Reply reply, Supplier<@Nullable JsonOut> answer) {
        if (gaveUp || !places.hasRoomFor(reply.peer().firm())) {
            rejectForRoom(reply);
            return;
        }
        askedNs = core.awakeNs();
        prepare();
        var question = new Question(reply, answer);
        waiting.add(question);
        places.take(question.firm);
        session.queries.fresh(shard, question.answerByNs, question);
    }

    /** Stops answering. The view stays until it is idle, so that it isn't built again at once. */
    final void giveUp() {
        gaveUp = true;
        clear();
    }

    final boolean hasGivenUp() {
        return gaveUp;
    }

    final void close() {
        session.close();
        end();
    }

    @Override
    public final void onTick() {
        if (gaveUp) {
            session.feed.unsubscribe();
        } else {
            prepare();
            answerWaiting();
        }
        for (Question question : List.copyOf(waiting)) {
            if (question.reply.peer().clockNs() > question.answerByNs) {
                question.onUnconfirmed(core.canReach(shard) ? RejectCause.OVERLOAD : RejectCause.UNREACHABLE, null);
            }
        }
        if (core.awakeNs() - askedNs > IDLE_LIMIT_NS) {
            close();
        }
    }

    @Override
    public final void onEnded(EndCause cause, String reason) {
        end();
    }

    @Override
    public final void onInvalid(long request, String reason) {
        giveUp();
    }

    /** A view's position moves on with no call. Returns whether a question still waits. */
    final boolean poll() {
        polls++;
        if (!waiting.isEmpty()) {
            prepare();
            answerWaiting();
        }
        return !waiting.isEmpty();
    }

    final void answerWaiting() {
        while (!waiting.isEmpty()
                && !gaveUp
                && isWhole()
                && waiting.element().dueInPoll <= polls
                && position() >= waiting.element().freshPosition) {
            Question question = takeFirst();
            question.reply.peer().inShare(() -> answer(question));
        }
    }

    /** A deep book takes long to write out, so this may come some turns after the view was whole. */
    private void answer(Question question) {
        if (ended || gaveUp) {
            question.reply.reject(RejectCause.OVERLOAD, RETRY_MS, null);
            return;
        }
        JsonOut answer = isWhole() ? question.answer.get() : null;
        if (answer != null) {
            question.reply.answer(answer);
        } else {
            question.dueInPoll = polls + 1;
            waiting.add(question);
            places.take(question.firm);
        }
    }

    private Question takeFirst() {
        Question first = waiting.remove();
        places.release(first.firm);
        return first;
    }

    private void end() {
        ended = true;
        clear();
        onClosed.run();
        while (!waiting.isEmpty()) {
            takeFirst().reply.reject(RejectCause.UNREACHABLE, RETRY_MS, null);
        }
    }

    private final class Question implements Freshness {
        private final Reply reply;
        private final int firm;
        private final Supplier<@Nullable JsonOut> answer;
        private final long answerByNs;
        private long dueInPoll;
        private long freshPosition = Long.MAX_VALUE;

        Question(Reply reply, Supplier<@Nullable JsonOut> answer) {
            this.reply = reply;
            firm = reply.peer().firm();
            this.answer = answer;
            answerByNs = reply.answerByNs();
        }

        @Override
        public int payer(int askersFirm) {
            return firm;
        }

        @Override
        public void onConfirmed(long position) {
            freshPosition = position;
            answerWaiting();
        }

        @Override
        public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
            if (waiting.remove(this)) {
                places.release(firm);
                reply.reject(cause, RETRY_MS, trySite);
                answerWaiting();
            }
        }
    }
}
