package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Failure;
import halyard.client.OrderState;
import halyard.client.Reply;
import halyard.client.RestingOrder;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.orders.OrderStatus;
import halyard.orders.Side;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A query reflects all that was acked, in any site, before it was asked. */
class FreshQueriesTest extends Scenario {
    @Test
    void westKnowsAnOrderThatNorthHasJustAcked() {
        Action order = restingOrder();
        long orderId = ack(north, order).orderId();

        var status = askStatus(west, order);
        var open = new Pending<List<RestingOrder>>();
        clientAt(west).core().openOrders(0, 0, open);

        assertThat(await(status, 100 * MS).status()).isEqualTo(OrderStatus.OPEN);
        assertThat(await(open, 10 * MS)).map(RestingOrder::orderId).contains(orderId);
    }

    @Test
    void aReplicaThatThePrimaryCannotReachKnowsItsOrdersThroughTheOther() {
        cut(north, west);
        Action order = restingOrder();
        ack(north, order);

        assertThat(await(askStatus(west, order), SECOND).status()).isEqualTo(OrderStatus.OPEN);
    }

    @Test
    void thePrimaryKnowsAnOrderThatOnlyABackupKnewToBeFinal() {
        Action order = restingOrder();
        slowSyncs(west, 150 * MS); // Or its confirmation would tell North first.
        long before = journal(north).end();
        clientAt(south).submit(order, false);
        runUntil("the order's arrival", 10 * MS, () -> journal(north).end() > before);
        block(south, north);
        runUntil("the ack", 10 * MS, () -> venue.ackOf(order) != null);
        assertThat(journal(north).knownFinal()).isEqualTo(before);

        assertThat(await(askStatus(north, order), SECOND).status()).isEqualTo(OrderStatus.OPEN);
    }

    @Test
    void aSiteThatIsCutOffAnswersOnlyOnceItIsBack() {
        isolate(north);
        Action order = restingOrder();
        world.runFor(SECOND);
        ack(south, order);

        var status = askStatus(north, order);
        world.runFor(5 * SECOND);
        assertThat(status.answer).isNotDone();

        venue.healEverything();
        assertThat(await(status, 5 * SECOND).status()).isEqualTo(OrderStatus.OPEN);
    }

    @Test
    void aRecoveringPeerConfirmsNothing() {
        cut(north, west);
        cut(south, west);
        Action order = restingOrder();
        ack(north, order);
        isolate(north);
        restartWith(south, FakeDisk::wipe);
        join(south, west);
        world.runFor(SECOND);

        var status = askStatus(west, order);
        world.runFor(2 * SECOND);
        assertThat(status.answer).isNotDone();

        venue.healEverything();
        assertThat(await(status, 5 * SECOND).status()).isEqualTo(OrderStatus.OPEN);
    }

    @Test
    void twoSitesAreEnough() {
        isolate(south);
        Action order = restingOrder();
        ack(north, order);

        assertThat(await(askStatus(north, order), 100 * MS).status()).isEqualTo(OrderStatus.OPEN);
        assertThat(await(askStatus(west, order), 100 * MS).status()).isEqualTo(OrderStatus.OPEN);
    }

    private Action restingOrder() {
        Action order = order();
        order.side = Side.BUY;
        order.price = 1;
        return order;
    }

    private Pending<OrderState> askStatus(SimulatedReplica from, Action order) {
        var reply = new Pending<OrderState>();
        clientAt(from).core().orderStatus(order.account, order.instrument, order.clientId, reply);
        return reply;
    }

    private <T> T await(Pending<T> reply, long maxNs) {
        runUntil("the query's answer", maxNs, reply.answer::isDone);
        return reply.answer.join();
    }

    private static final class Pending<T> implements Reply<T> {
        final CompletableFuture<T> answer = new CompletableFuture<>();

        @Override
        public void onAnswer(T value) {
            answer.complete(value);
        }

        @Override
        public void onFailure(Failure failure) {
            throw new SimulationFailure("a query failed: " + failure.reason());
        }
    }
}
