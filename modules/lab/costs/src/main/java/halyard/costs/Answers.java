package halyard.costs;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.referencebook.ReferenceBooks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Holds each ack and fill to the reference book, in the order that the venue chose, and each repeat to its first ack. */
final class Answers {
    private record Report(
            int instrument, long sequence, int index, boolean isMaker, long orderId, long price, long quantity) {}

    private final ReferenceBooks books = new ReferenceBooks();
    private final Result result = new Result();
    private final List<@Nullable Call> requests = new ArrayList<>();
    private final List<Call> unchecked = new ArrayList<>();
    private final Set<Report> reports = new HashSet<>();
    private int unanswered;
    private long repeatedFillsDue;

    /** Returns the request's number. */
    long expect(Call call) {
        requests.add(call);
        unanswered++;
        return requests.size() - 1L;
    }

    int unanswered() {
        return unanswered;
    }

    void onAck(AckDecoder ack) {
        long request = ack.request();
        Call call = request < 0 || request >= requests.size() ? null : requests.set((int) request, null);
        if (call == null) {
            throw new IllegalStateException("an ack answers no request: " + ack);
        }
        unanswered--;
        var answer = new Call.Answer(
                ack.position(),
                ack.outcomeRaw(),
                ack.sequence(),
                ack.orderId(),
                ack.openQuantity(),
                ack.filledQuantity(),
                ack.fillCount());
        Action action = call.action;
        if (ack.account() != action.account
                || ack.instrument() != action.instrument
                || (ack.repeat() == Bool.YES) != (call.answer != null)
                || !ClientId.of(ack.clientId()).equals(action.clientId)) {
            throw new IllegalStateException(action + " got the ack " + ack);
        }
        if (call.answer == null) {
            call.answer = answer;
            unchecked.add(call);
        } else {
            requireEqual(action, answer, call.answer);
            repeatedFillsDue += answer.fills();
        }
    }

    void onFill(FillReportDecoder fill) {
        if (fill.repeat() == Bool.YES) {
            repeatedFillsDue--;
        } else if (!reports.add(new Report(
                fill.instrument(),
                fill.sequence(),
                fill.fillIndex(),
                fill.maker() == Bool.YES,
                fill.orderId(),
                fill.price(),
                fill.quantity()))) {
            throw new IllegalStateException("a fill came twice: " + fill);
        }
    }

    /** Call it once the venue is quiet. */
    void check() {
        if (unanswered > 0) {
            throw new IllegalStateException(unanswered + " actions got no answer");
        }
        unchecked.sort(Comparator.comparingLong(
                call -> Objects.requireNonNull(call.answer).position()));
        unchecked.forEach(this::replay);
        if (!reports.isEmpty() || repeatedFillsDue != 0) {
            throw new IllegalStateException(
                    "the fills " + reports + " were not due, and " + repeatedFillsDue + " repeated ones are missing");
        }
        unchecked.clear();
        requests.clear();
    }

    private void replay(Call call) {
        Call.Answer answer = Objects.requireNonNull(call.answer);
        List<Fill> fills = new ArrayList<>();
        books.apply(call.action, result, fills::add);
        var right = new Call.Answer(
                answer.position(),
                result.outcome.ordinal(),
                result.sequence,
                result.orderId,
                result.openQuantity,
                result.filledQuantity,
                result.fillCount);
        requireEqual(call.action, answer, right);
        int instrument = call.action.instrument;
        for (int i = 0; i < fills.size(); i++) {
            Fill fill = fills.get(i);
            take(new Report(instrument, result.sequence, i, false, result.orderId, fill.price, fill.quantity));
            take(new Report(instrument, result.sequence, i, true, fill.makerOrderId, fill.price, fill.quantity));
        }
    }

    private void take(Report due) {
        if (!reports.remove(due)) {
            throw new IllegalStateException("the fill " + due + " is missing");
        }
    }

    private static void requireEqual(Action action, Call.Answer got, Call.Answer right) {
        if (!got.equals(right)) {
            throw new IllegalStateException(action + " got " + got + ", and not " + right);
        }
    }
}
