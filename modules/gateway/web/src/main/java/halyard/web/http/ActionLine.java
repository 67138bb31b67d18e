package halyard.web.http;

import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Starts one connection's actions. They may be of several sessions, which nothing else keeps in order, so a mass cancel
 * starts once the orders before it are answered, and the orders behind it once it is.
 */
final class ActionLine {
    private static final int RETRY_MS = 20;

    /** A mass cancel with less time left would likely end in doubt, so it is rejected. */
    private static final long LEAST_CHANCE_NS = 500_000_000;

    /** The kind of a mass cancel is null. */
    private record Waiting(Exchange exchange, @Nullable ActionKind kind, Runnable start) {}

    private final Executor later;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private int waitingOrders;
    /** Those that have been started and not answered: all orders, or all mass cancels. */
    private int unanswered;

    private boolean areMassCancels;

    ActionLine(Executor later) {
        this.later = later;
    }

    /** Returns whether it has to wait. A cancel does only behind an order, whose ID it may name. */
    boolean add(Exchange exchange, @Nullable ActionKind kind, Runnable start) {
        if (kind == ActionKind.CANCEL && waitingOrders == 0) {
            start.run();
            return false;
        }
        waitingOrders += isOrder(kind) ? 1 : 0;
        waiting.add(new Waiting(exchange, kind, start));
        advance();
        return !waiting.isEmpty();
    }

    private void advance() {
        while (!waiting.isEmpty() && mayStart(waiting.element().kind)) {
            Waiting next = waiting.remove();
            waitingOrders -= isOrder(next.kind) ? 1 : 0;
            if (next.kind == ActionKind.CANCEL) {
                next.start.run();
            } else if (next.kind == null
                    && next.exchange.peer().clockNs() > next.exchange.deadline.answerByNs() - LEAST_CHANCE_NS) {
                next.exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
            } else {
                areMassCancels = next.kind == null;
                unanswered++;
                next.exchange.onAnswered = this::onAnswered;
                next.start.run();
            }
        }
    }

    private boolean mayStart(@Nullable ActionKind kind) {
        return unanswered == 0 || kind == ActionKind.CANCEL || areMassCancels == (kind == null);
    }

    /** Answers come from inside the core, which takes no request then. */
    private void onAnswered() {
        if (--unanswered == 0 && !waiting.isEmpty()) {
            later.execute(this::advance);
        }
    }

    private static boolean isOrder(@Nullable ActionKind kind) {
        return kind != null && kind != ActionKind.CANCEL;
    }
}
