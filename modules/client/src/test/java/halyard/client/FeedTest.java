package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedTest implements FeedListener {
    private final Scene scene = new Scene().start();
    private final ScriptedGateway north = scene.north;
    private final ScriptedGateway south = scene.south;
    private final List<String> heard = new ArrayList<>();

    @Test
    void aSnapshotComesWholeAndSorted() {
        subscribe(Subscription.WHOLE_VENUE);
        north.snapshot(3, true, false, new long[] {99, 1, 100});
        north.snapshot(9, true, false, new long[] {1, 4, 100}, new long[] {2, 2, -105}, new long[] {3, 3, 100});
        north.feedPositions[0] = 9;
        scene.run(110);
        assertThat(heard).isEmpty();
        assertThat(scene.client.feedPosition(0)).isEqualTo(-1);

        north.snapshot(9, false, true, new long[] {4, 5, 101}, new long[] {5, 5, -104});
        north.update(10, 1, 6, true, 5);
        scene.run(1);

        assertThat(heard).containsExactly("book 1 at 5: [4, 3, 1] [5, 2]", "1#6 [5]");
    }

    @Test
    void aGroupThatIsCutShortComesAgainWholeAndNothingComesTwice() {
        subscribe(Subscription.WHOLE_VENUE);
        north.snapshot(9, true, true);
        north.update(10, 1, 6, true);
        north.update(11, 1, 7, false, 1, 2);
        north.drop();
        scene.run(10);
        assertThat(south.subscriptions).containsExactly(List.of("0:9"));

        south.update(10, 1, 6, true);
        south.update(11, 1, 7, false, 1, 2);
        south.update(11, 1, 7, true, 3);
        scene.run(1);

        assertThat(heard).containsExactly("book 1 at 5: [] []", "1#6 []", "1#7 [1, 2, 3]");
    }

    @Test
    void savedCursorsResumeInsideAPositionThatUpdatesManyInstruments() {
        subscribe(new Subscription(List.of(), false, Cursors.NONE));
        north.update(10, 1, 6, true);
        scene.run(1);

        subscribe(new Subscription(
                List.of(), false, Cursors.parse(scene.client.feedCursors().toString())));
        north.update(10, 1, 6, true);
        north.update(10, 3, 2, true);
        scene.run(1);

        assertThat(heard).containsExactly("1#6 []", "3#2 []");
    }

    @Test
    void aGapIsNeverDeliveredAndAnIdleHeartbeatShowsOne() {
        subscribe(Subscription.WHOLE_VENUE);
        north.snapshot(9, true, true);
        north.update(11, 1, 7, true);
        scene.run(10);
        south.idle(1, 5);
        south.idle(3, 1);
        scene.run(10);

        assertThat(heard).containsExactly("book 1 at 5: [] []", "1 idle at 5");
        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.FAULTY, Disconnect.Cause.FAULTY);
    }

    @Test
    void whatComesBeforeTheConfirmationBelongsToTheOldSubscription() {
        north.confirmsSubscriptions = false;
        north.feedPositions[0] = 500;
        subscribe(new Subscription(List.of(3), false, Cursors.NONE));
        north.update(10, 1, 6, true);
        scene.run(110);
        north.subscribed();
        north.update(11, 3, 2, true);
        scene.run(1);

        assertThat(heard).containsExactly("3#2 []");
    }

    @Test
    void aRefusedSubscriptionEnds() {
        north.confirmsSubscriptions = false;
        subscribe(new Subscription(List.of(9), true, Cursors.NONE));
        north.invalid(north.subscribeRequest, "no such instrument");
        north.drop();
        scene.run(10);

        assertThat(heard).containsExactly("no such instrument");
        assertThat(south.subscriptions).isEmpty();
    }

    private void subscribe(Subscription subscription) {
        scene.client.subscribe(subscription, this);
        scene.run(1);
    }

    @Override
    public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
        books.forEach(book -> heard.add("book " + book.instrument() + " at " + book.sequence() + ": " + ids(book.bids())
                + " " + ids(book.asks())));
    }

    @Override
    public void onUpdate(FeedUpdate update) {
        heard.add(update.instrument + "#" + update.sequence + " "
                + IntStream.range(0, update.eventCount())
                        .mapToObj(update::orderId)
                        .toList());
    }

    @Override
    public void onIdle(int instrument, long sequence) {
        heard.add(instrument + " idle at " + sequence);
    }

    @Override
    public void onRefused(String reason) {
        heard.add(reason);
    }

    private static List<Long> ids(List<BookSnapshot.Order> orders) {
        return orders.stream().map(BookSnapshot.Order::orderId).toList();
    }
}
