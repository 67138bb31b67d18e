package halyard.web.http;

import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Starts one connection's actions. They may be of several sessions, which nothing else keeps in order, so a mass cancel
 * starts once the orders, cancels and queries before it are answered, and the orders behind it once it is.
 */
final class ActionLine {
    private static final int RETRY_MS = 20;

    /** A mass cancel with less time left would likely end in doubt, so it is rejected. */
    private static final long LEAST_CHANCE_NS = 500_000_000;

    private enum Role {
        ORDER,
        MASS_CANCEL,
        CANCEL_OR_QUERY
    }

    private record Waiting(Exchange exchange, Role role, Runnable start) {}

    private final Executor later;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private int waitingOrders;
    /** By role, those that have left the line and have no answer. */
    private final int[] unanswered = new int[Role.values().length];

    ActionLine(Executor later) {
        this.later = later;
    }

    /** A cancel waits only behind an order, whose ID it may name. */
    void add(Exchange exchange, @Nullable ActionKind kind, Runnable start) {
        Role role = kind == null ? Role.MASS_CANCEL : kind == ActionKind.CANCEL ? Role.CANCEL_OR_QUERY : Role.ORDER;
        if (kind == ActionKind.CANCEL && waitingOrders == 0) {
            watch(exchange);
            start.run();
            return;
        }
        waitingOrders += role == Role.ORDER ? 1 : 0;
        waiting.add(new Waiting(exchange, role, start));
        advance();
    }

    /** For a query or cancel that starts by itself. Mass cancels behind it still wait for its answer. */
    void watch(Exchange exchange) {
        waiting.add(new Waiting(exchange, Role.CANCEL_OR_QUERY, () -> {}));
        advance();
    }

    private void advance() {
        while (!waiting.isEmpty() && mayStart(waiting.element().role)) {
            Waiting next = waiting.remove();
            Role role = next.role;
            waitingOrders -= role == Role.ORDER ? 1 : 0;
            if (role == Role.MASS_CANCEL
                    && next.exchange.peer().clockNs() > next.exchange.deadline.answerByNs() - LEAST_CHANCE_NS) {
                next.exchange.reject(RejectCause.OVERLOAD, RETRY_MS, null);
            } else {
                unanswered[role.ordinal()]++;
                next.exchange.whenOver(() -> onAnswered(role));
                next.start.run();
            }
        }
    }

    private boolean mayStart(Role role) {
        return switch (role) {
            case ORDER -> areAnswered(Role.MASS_CANCEL);
            case MASS_CANCEL -> areAnswered(Role.ORDER) && areAnswered(Role.CANCEL_OR_QUERY);
            case CANCEL_OR_QUERY -> true;
        };
    }

    private boolean areAnswered(Role role) {
        return unanswered[role.ordinal()] == 0;
    }

    /** Answers come from inside the core, which takes no request then. */
    private void onAnswered(Role role) {
        if (--unanswered[role.ordinal()] == 0 && !waiting.isEmpty()) {
            later.execute(this::advance);
        }
    }
}
