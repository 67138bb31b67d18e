package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.book.Books;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.MalformedDataException;
import halyard.orders.Result;
import halyard.referencebook.ReferenceBooks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.provider.MethodSource;

/** An action that crashed one matcher would crash all three replicas, and again at every restart. */
class MatchingFuzzTest {
    private record ScopedId(int account, int instrument, ClientId id) {}

    static Stream<byte[]> seeds() {
        return Stream.of(Actions.encode(Actions.varied()));
    }

    @MethodSource("seeds")
    @FuzzTest(maxDuration = "1m")
    void wellFormedActionsGiveTheReferenceBooksEvents(byte[] input) {
        var books = new Books(1);
        var reference = new ReferenceBooks();
        List<String> expected = new ArrayList<>();
        List<String> read = new ArrayList<>();
        var reader = new EventReader();
        var writer = new EventWriter((block, length) -> {
            for (reader.wrapBlock(block, 0); reader.next(); ) {
                read.add(
                        reader.kind == EventKind.FILL ? describe(reader.fill) : describe(reader.action, reader.result));
            }
        });
        writer.begin(1, 1, 0);

        for (Action action : sequence(input)) {
            var result = new Result();
            int ack = expected.size();
            reference.apply(action, result, fill -> expected.add(describe(fill)));
            expected.add(ack, describe(action, result));

            var fills = new ExpandableArrayBuffer();
            var out = new ByteWriter().wrap(fills, 0);
            books.apply(action, result, fill -> fill.write(out));
            writer.action(action, result, Long.MAX_VALUE);
            var fill = new Fill();
            for (var in = new ByteReader().wrap(fills, 0, out.offset()); in.hasMore(); ) {
                fill.read(in);
                writer.fill(fill, Long.MAX_VALUE, Long.MAX_VALUE);
            }
        }
        writer.flush();

        assertThat(read).isEqualTo(expected);
    }

    /** The actions that a primary would take from these bytes, with its ID lookups. */
    private static List<Action> sequence(byte[] input) {
        List<Action> actions = new ArrayList<>();
        Set<ScopedId> used = new HashSet<>();
        Set<ScopedId> reserved = new HashSet<>();
        var in = new ByteReader().wrap(new UnsafeBuffer(input), 0, input.length);
        while (in.hasMore()) {
            var action = new Action();
            try {
                action.read(in);
            } catch (MalformedDataException e) {
                break;
            }
            var own = new ScopedId(action.account, action.instrument, action.clientId);
            var named = new ScopedId(action.account, action.instrument, action.refId);
            if (action.problem() == null && used.add(own)) {
                action.reservation = action.kind == ActionKind.NEW
                        ? reserved.contains(own)
                        : action.kind == ActionKind.CANCEL && !used.contains(named);
                if (action.reservation && action.hasRef()) {
                    reserved.add(named);
                }
                actions.add(action);
            }
        }
        return actions;
    }

    private static String describe(Action action, Result result) {
        return List.of(
                        action,
                        action.session,
                        result.outcome,
                        result.change,
                        result.sequence,
                        result.orderId,
                        result.side,
                        result.openQuantity,
                        result.filledQuantity,
                        result.fillCount,
                        result.filledBefore)
                .toString();
    }

    private static String describe(Fill fill) {
        return List.of(
                        fill.price,
                        fill.quantity,
                        fill.makerOrderId,
                        fill.makerAccount,
                        fill.makerSession,
                        fill.makerId,
                        fill.makerOpenQuantity,
                        fill.makerFilledQuantity)
                .toString();
    }
}
