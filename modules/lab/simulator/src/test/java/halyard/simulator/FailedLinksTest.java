package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * FIX session 1 has the order x, and had r0 accepted for it on an earlier connection, so that no report at its gateway shows
 * either. Session 2 has the order z, and uses HTTP.
 */
final class FailedLinksTest extends FixScenario {
    private static final String BOOK = "'account': 1, 'instrument': 'I1', ";
    private static final String ORDER = ", 'side': 'buy', 'price': 5, 'quantity': 1";

    private TextCaller client;

    @BeforeEach
    void placeTheOrders() {
        TextCaller first = logOnByFix(Site.NORTH, 1);
        ask(first, "D", "11=x" + TERMS);
        assertThat(ask(first, "G", "11=r0|41=x" + TERMS)).contains("|150=5|");
        run(1500);
        first.sendFix(1, "0", "112=" + first.heard.toString().replaceAll(".*\\|112=([^|]*).*", "$1"));
        run(1500);
        ask(first, "5", "58=bye");
        assertThat(post("", "'client_id': 'z'" + ORDER)).contains("rested");
        client = logOnByFix(Site.SOUTH, 1);
        run(500);
        assertThat(client.heard).doesNotContain("|11=r0|");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200, 2000})
    void aCancelBehindRejectedReplacesReachesTheOrder(int count) {
        rejectReplaces(count);

        assertCancelsX("r" + count);
    }

    @ParameterizedTest
    @ValueSource(strings = {"38=1.5|44=5", "38=1|44=5.5", "38=1|44=5|110=1"})
    void aCancelDoesNotReserveAnIdThatHasGoneFromOneFlawedOrderToAnother(String flawedTerms) {
        ask(client, "D", "11=a|1=1|55=I1|54=1|40=2|" + flawedTerms);
        ask(client, "G", "11=b|41=a" + TERMS);
        ask(client, "D", "11=a|1=1|55=I1|54=1|40=2|" + flawedTerms.replace("44=5", "44=7"));

        assertThat(ask(client, "F", "11=c|41=b|1=1|55=I1|54=1")).contains("ambiguous chain");
        assertThat(ask(client, "D", "11=a|1=1|55=I1|54=1|40=2|38=1|44=7")).contains("|150=0|");
    }

    @Test
    void soItDoesAfterATakeover() {
        rejectReplaces(2);
        venue.replica(Site.NORTH, 0).kill();
        run(3000);

        assertCancelsX("r2");
    }

    @Test
    void andAfterEveryEnginesMachineHasRebooted() {
        rejectReplaces(2);
        venue.replicas.forEach(Scenario::restart);
        venue.awaitAllServing();
        run(2000);

        assertCancelsX("r2");
    }

    @Test
    void andIfAnIdOnTheWayHasGoneToAnotherOrder() {
        rejectReplaces(2);
        assertThat(replace("r1", "z")).contains("rested");

        assertCancelsX("r2");
    }

    @Test
    void andIfTheLastLinksWereResentElsewhereAndRefused() {
        rejectReplaces(20);
        IntStream.rangeClosed(2, 20)
                .forEach(i -> assertThat(replace("r" + i, "r" + (i - 1))).contains("refused_no_open_order"));

        assertCancelsX("r20");
    }

    @Test
    void aRefusedCopyLeadsNowhereThoughAnOrderHasTakenTheIdThatItNamed() {
        rejectReplaces(2);
        replace("r2", "r1");
        assertThat(post("", "'client_id': 'r1'" + ORDER)).contains("rested");
        assertThat(replace("later", "r2")).contains("refused_no_open_order");

        assertThat(cancel("c1", "r2")).contains("refused_no_open_order", "no order was cancelled");
        assertThat(cancel("c2", "later")).contains("refused_no_open_order", "no order was cancelled");
        assertCancelsX("r2");
        assertThat(openOrders()).contains("\"r1\"");
    }

    @Test
    void anIdThatTwoSessionsGaveToTwoOrdersTouchesNeitherAndTheFirstIdWorks() {
        rejectReplaces(1);
        post("", "'client_id': 'r1'" + ORDER);

        assertThat(ask(client, "F", "11=c|41=r1|1=1|55=I1"))
                .contains("|35=j|", "|380=0|", "no order was touched")
                .doesNotContain("|39=");
        assertThat(openOrders()).contains("\"x\"", "\"r1\"");
        assertCancelsX("r1|20010=x");
    }

    @Test
    void aChainThatBeganWithARefusedCancelIsFollowed() {
        ask(client, "F", "11=ends|41=x|1=1|55=I1");
        assertThat(ask(client, "F", "11=late|41=x|1=1|55=I1")).contains("REFUSED_NO_OPEN_ORDER");
        ask(client, "G", "11=failed|41=late|1=1|55=I1|38=1|40=2|44=0.00001");

        assertThat(ask(client, "F", "11=c|41=failed|1=1|55=I1")).contains("|35=9|", "|39=4|");
    }

    @Test
    void onTheNextConnectionAFailedIdCancelsNothingAndTheFirstIdWorks() {
        rejectReplaces(2);
        client = logOnByFix(Site.WEST, 1);

        assertThat(ask(client, "F", "11=miss|41=r2|1=1|55=I1"))
                .contains("|35=9|", "|37=NONE|", "|102=1|", "no order was cancelled", "may still be open");
        for (String again :
                List.of(ask(client, "F", "11=again|41=r2|1=1|55=I1"), ask(client, "G", "11=r3|41=r1" + TERMS))) {
            assertThat(again)
                    .contains("|35=9|", "|37=NONE|", "|102=1|", "may still be open")
                    .doesNotContain("finished");
        }
        assertCancelsX("r2|20010=x");
    }

    @Test
    void soItIsOverHttp() {
        rejectReplaces(2);

        assertThat(cancel("miss", "r2")).contains("reserved", "no order was cancelled");
        assertThat(post("/cancel", "'client_id': 'c', 'ref_id': 'r2', 'first_id': 'x'"))
                .contains("\"outcome\":\"cancelled\"");
    }

    @Test
    void whatAnIdMeantInLostHistoryIsForgotten() {
        SimulatedReplica south = venue.replica(Site.SOUTH, 0);
        SimulatedReplica west = venue.replica(Site.WEST, 0);
        FakeDisk old = south.disk.copy();
        west.kill();
        assertThat(ask(client, "G", "11=lost|41=r0" + TERMS)).contains("|150=5|");
        venue.acceptLoss();
        venue.replica(Site.NORTH, 0).kill();
        Scenario.restartWith(south, disk -> disk.restore(old));
        west.startIfDown();
        run(1000);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        run(4000);
        assertThat(client.heard).contains("|35=5|");
        client = logOnByFix(Site.SOUTH, 1);
        run(500);

        assertThat(ask(client, "F", "11=miss|41=lost|1=1|55=I1")).contains("|35=9|", "|102=1|");
        assertThat(ask(client, "F", "11=c|41=r0|1=1|55=I1")).contains("|11=c|150=4|");
    }

    /** Each names the one before, from r0 on. */
    private void rejectReplaces(int count) {
        venue.replicasOf(0).forEach(replica -> replica.loop().pause());
        run(1500);
        client.heard.setLength(0);
        for (int i = 1; i <= count; i++) {
            client.sendFix(1, "G", "11=r%d|41=r%d".formatted(i, i - 1) + TERMS);
        }
        run(1500);
        assertThat(client.heard).contains("|379=r" + count + "|").doesNotContain("IN_DOUBT");
        venue.replicasOf(0).forEach(replica -> replica.loop().resume());
        run(4000);
    }

    private void assertCancelsX(String named) {
        assertThat(ask(client, "F", "11=c|1=1|55=I1|41=" + named)).contains("|11=c|150=4|", "|20010=x|");
        assertThat(openOrders()).contains("\"z\"").doesNotContain("\"x\"");
    }

    private String replace(String id, String named) {
        return post("/replace", "'client_id': '%s', 'ref_id': '%s', 'price': 4, 'quantity': 1".formatted(id, named));
    }

    private String cancel(String id, String named) {
        return post("/cancel", "'client_id': '%s', 'ref_id': '%s'".formatted(id, named));
    }

    private String post(String path, String fields) {
        TextCaller caller = dialHttp();
        caller.post(path, BOOK + "'session': 2, " + fields);
        run(500);
        return caller.heard.toString();
    }

    private String openOrders() {
        TextCaller caller = dialHttp();
        caller.get("/v1/orders?account=1");
        run(500);
        return caller.heard.toString();
    }

    private TextCaller dialHttp() {
        serveFix(Site.WEST);
        var caller = new TextCaller(venue, Site.WEST, Service.HTTP);
        run(5);
        return caller;
    }
}
