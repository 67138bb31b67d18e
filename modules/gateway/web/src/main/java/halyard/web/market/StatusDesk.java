package halyard.web.market;

import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.feed.StatusListener;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import halyard.web.json.Statuses;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One session of the core for one firm's questions about trading status. It ends once none is waiting. */
final class StatusDesk extends QuietClient {
    private static final int RETRY_MS = 100;

    private final GatewayCore core;
    private final Session session;
    private final Runnable onClosed;
    private final Set<Question> waiting = new LinkedHashSet<>();

    StatusDesk(GatewayCore core, Login login, Runnable onClosed) {
        this.core = core;
        this.onClosed = onClosed;
        session = core.open(login, 0, List.of(), this);
    }

    /** Instrument 0 means all. */
    void ask(int instrument, Reply reply) {
        var question = new Question(reply);
        waiting.add(question);
        session.feed.queryStatus(instrument, reply.answerByNs(), question);
    }

    @Override
    public void onTick() {
        if (waiting.isEmpty()) {
            session.close();
            onClosed.run();
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        onClosed.run();
        List.copyOf(waiting).forEach(question -> question.onFailed(RejectCause.UNREACHABLE, null));
    }

    private final class Question implements StatusListener {
        private final Reply reply;

        Question(Reply reply) {
            this.reply = reply;
        }

        @Override
        public void onStatuses(List<InstrumentStatus> statuses) {
            waiting.remove(this);
            reply.answer(Statuses.list(
                    JsonOut.of("trading_status"), statuses, core.instruments()::byId, core.directory::isDelisted));
        }

        @Override
        public void onFailed(RejectCause cause, @Nullable Site trySite) {
            waiting.remove(this);
            reply.reject(cause, RETRY_MS, trySite);
        }
    }
}
