package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.Books;
import halyard.book.resting.OrderFilter;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.Trail;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Books that began their trails at an upgrade must end with those of books that always kept them. */
class EarlierOrderTest {
    private final Random random = new Random(1);
    private final Books upgraded = new Books(1);
    private final Books expected = new Books(1);
    private final ExpandableArrayBuffer history = new ExpandableArrayBuffer();
    private int historyLength;
    private final EventWriter events = new EventWriter((block, length) -> {
        history.putBytes(historyLength, block, 0, length);
        historyLength += length;
    });
    private int actions;

    @BeforeEach
    void tradeAndUpgrade() {
        expected.keepTrails();
        trade(2000);
        upgraded.keepTrails();
        assertThat(trailsOf(upgraded).values()).anyMatch(trail -> trail.endsWith("unknown"));
    }

    @Test
    void ordersFromBeforeTheUpgradeGetTheirAveragePriceAndLatestId() {
        restore(entriesOf(new TrailSearch(10_000)));

        assertThat(trailsOf(upgraded)).isEqualTo(trailsOf(expected));
        assertThat(entriesOf(new TrailSearch(10_000))).isEmpty();
    }

    @Test
    void whatTheyHaveDoneSinceCountsToo() {
        trade(500);

        restore(entriesOf(new TrailSearch(10_000)));

        assertThat(trailsOf(upgraded)).isEqualTo(trailsOf(expected));
    }

    @Test
    void theNextPassMendsEntriesThatTradingOvertook() {
        List<Control> late = entriesOf(new TrailSearch(10_000));
        trade(500);

        restore(late);
        assertThat(trailsOf(upgraded).values()).anyMatch(trail -> trail.endsWith("unknown"));
        restore(entriesOf(new TrailSearch(10_000)));

        assertThat(trailsOf(upgraded)).isEqualTo(trailsOf(expected));
    }

    @Test
    void moreOrdersThanOnePassHoldsTakeSeveral() {
        int passes = 0;
        for (boolean more = true; more && passes < 100; passes++) {
            var search = new TrailSearch(16);
            restore(entriesOf(search));
            more = search.hasLeftSomeOut();
        }

        assertThat(passes).isGreaterThan(2);
        assertThat(trailsOf(upgraded)).isEqualTo(trailsOf(expected));
    }

    private List<Control> entriesOf(TrailSearch search) {
        search.read(new UnsafeBuffer(history.byteArray()), historyLength, upgraded);
        search.onEndOfEarlierEvents();
        List<Control> entries = search.settle(Integer.MAX_VALUE, upgraded);
        assertThat(search.isDone()).isTrue();
        return entries;
    }

    private void restore(List<Control> entries) {
        entries.forEach(entry -> upgraded.restore((Control.RestoreTrail) entry));
    }

    private void trade(int count) {
        events.begin(actions + 1L, 1, 0);
        var result = new Result();
        var fill = new Fill();
        var fills = new ExpandableArrayBuffer();
        for (int i = 0; i < count; i++) {
            Action action = nextAction();
            expected.apply(action, result, made -> {});
            var out = new ByteWriter().wrap(fills, 0);
            upgraded.apply(action, result, made -> made.write(out));
            events.action(action, result, 1);
            for (var in = new ByteReader().wrap(fills, 0, out.offset()); in.hasMore(); events.fill(fill, 1, 1)) {
                fill.read(in);
            }
        }
        events.flush();
    }

    private Action nextAction() {
        var action = new Action();
        action.kind = actions > 0 && random.nextBoolean() ? ActionKind.values()[1 + random.nextInt(3)] : ActionKind.NEW;
        int order = action.hasRef() ? random.nextInt(actions) : actions;
        action.clientId.setText("id-" + actions++);
        action.refId.setText("id-" + order);
        action.account = 1 + order;
        action.instrument = 1 + order % 50;
        action.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        action.price = 95L + random.nextInt(10);
        action.quantity = 1L + random.nextInt(action.kind == ActionKind.REDUCE || random.nextBoolean() ? 5 : 500);
        return action;
    }

    private static Map<String, String> trailsOf(Books books) {
        var trails = new TreeMap<String, String>();
        books.view(OrderFilter.ALL, order -> {
                    Trail trail = order.trail;
                    trails.put(
                            order.clientId.toString(),
                            (trail.latestId.isEmpty() ? order.clientId : trail.latestId) + " "
                                    + (trail.value.isKnown() ? trail.value.toBigInteger() : "unknown"));
                })
                .advance(Integer.MAX_VALUE);
        return trails;
    }
}
