package halyard.engine.sequencer;

import halyard.book.Books;
import halyard.engine.Replies;
import halyard.orders.Action;
import halyard.orders.FirmRequest;
import halyard.orders.FirmRequest.Verdict;
import halyard.orders.MarketControl;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** On the primary: journals firms' risk controls, each firm's in order, and answers once they are matched. */
final class FirmRequests {
    /** Far fewer than are remembered, so each is still known when its answer is made. */
    private static final int MAX_OF_A_FIRM = FirmRequest.REMEMBERED / 4;

    private static final int ENTRIES_A_TURN = 16;
    /** Its gateway has given up by then. */
    private static final long MAX_WAIT_NS = 1_000_000_000;

    private static final class Call {
        final long number;
        final FirmRequest request;
        final Replies replies;
        final long expiresNs;
        /** What the matcher made of it before it was journaled. */
        @Nullable
        Verdict forecast;

        boolean hasFailed;
        long batch = Long.MAX_VALUE;

        Call(long number, FirmRequest request, Replies replies, long expiresNs) {
            this.number = number;
            this.request = request;
            this.replies = replies;
            this.expiresNs = expiresNs;
        }
    }

    private final MatcherView matcher;
    private final Sequencer sequencer;
    private final Map<Integer, ArrayDeque<Call>> byFirm = new TreeMap<>();

    FirmRequests(MatcherView matcher, Sequencer sequencer) {
        this.matcher = matcher;
        this.sequencer = sequencer;
    }

    boolean isEmpty() {
        return byFirm.isEmpty();
    }

    void add(long number, FirmRequest request, Replies replies, long nowNs) {
        ArrayDeque<Call> calls = byFirm.computeIfAbsent(request.firm(), firm -> new ArrayDeque<>());
        if (calls.size() == MAX_OF_A_FIRM) {
            replies.queryFailed(number);
            return;
        }
        var call = new Call(number, request, replies, nowNs + MAX_WAIT_NS);
        calls.add(call);
        matcher.forecast(request, verdict -> {
            call.forecast = verdict.orElse(null);
            call.hasFailed = verdict.isEmpty();
        });
    }

    void forecast(long number, FirmRequest request, Replies replies) {
        matcher.forecast(request, found -> tell(replies, number, found));
    }

    void abandon() {
        byFirm.values().forEach(calls -> calls.forEach(call -> call.replies.queryFailed(call.number)));
        byFirm.clear();
    }

    void work(long nowNs) {
        byFirm.values().forEach(calls -> serve(calls, nowNs));
        byFirm.values().removeIf(ArrayDeque::isEmpty);
    }

    private void serve(ArrayDeque<Call> calls, long nowNs) {
        while (!calls.isEmpty() && calls.getFirst().batch < matcher.offset()) {
            Call call = calls.removeFirst();
            answer(call, books -> verdictOnMatched(call.request, books));
        }
        int budget = ENTRIES_A_TURN;
        for (var each = calls.iterator(); budget > 0 && each.hasNext(); ) {
            Call call = each.next();
            if (call.batch != Long.MAX_VALUE) {
                continue;
            }
            if (call.forecast == Verdict.REPEATED) {
                answer(call, books -> Optional.of(verdictOnCopy(call.request, books)));
                each.remove();
            } else if (call.hasFailed || nowNs > call.expiresNs) {
                call.replies.queryFailed(call.number);
                each.remove();
            } else if (call.forecast != null && hasRoomFor(call.request)) {
                call.batch = sequencer.append(call.request, MarketControl.MAX_ENCODED_LENGTH);
                budget--;
            } else {
                return;
            }
        }
    }

    /** One that took effect is now a repeat. One that didn't, and now would, has no verdict, and is worth another try. */
    private static Optional<Verdict> verdictOnMatched(FirmRequest request, Books books) {
        Verdict now = books.verdictOn(request);
        if (now == Verdict.REPEATED) {
            return Optional.of(
                    request.attemptTag() == Action.NO_ATTEMPT ? Verdict.DONE : verdictOnCopy(request, books));
        }
        return now == Verdict.DONE ? Optional.empty() : Optional.of(now);
    }

    /** A caller's own resend is no repeat to it. */
    private static Verdict verdictOnCopy(FirmRequest request, Books books) {
        return books.obeyedRequests().isResend(request) ? Verdict.DONE : Verdict.REPEATED;
    }

    private boolean hasRoomFor(FirmRequest request) {
        return sequencer.hasRoom(true, MarketControl.MAX_ENCODED_LENGTH)
                && (!(request.control() instanceof MarketControl.BlockAccount)
                        || sequencer.sweepRoom().admitsMassCancel(request.firm()));
    }

    private void answer(Call call, Function<Books, Optional<Verdict>> judge) {
        matcher.ask(
                stage -> judge.apply(stage.parts().matcher().state().books),
                found -> tell(call.replies, call.number, found));
    }

    private static void tell(Replies replies, long number, Optional<Verdict> found) {
        found.ifPresentOrElse(verdict -> replies.firmVerdict(number, verdict), () -> replies.queryFailed(number));
    }
}
