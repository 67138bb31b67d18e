package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection closes while South's gateway is cut off, and that gateway begins the shard anew before it can pay what is owed. */
final class DebtsTest extends FixScenario {
    enum Cause {
        SKIP,
        RESUME,
        RECOVER,
        INTERNAL_ERROR
    }

    private final SimulatedGateway south = venue.gateway(Site.SOUTH);
    private int ids;

    @Override
    int shardCount() {
        return 1;
    }

    @ParameterizedTest
    @EnumSource
    void anOwedGuardCancelsTheOrders(Cause cause) {
        FakeDisk backup = oweAGuard();

        bringAbout(cause, backup);
        rejoin();

        assertThat(openOrders()).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"RESUME", "INTERNAL_ERROR"})
    void butNoneOfALaterHolder(Cause cause) {
        bringAbout(cause, oweAGuard());
        PlainClient later = logOn(Site.NORTH);
        later.buy("later");
        later.awaitAnswer("later");
        later.close();

        rejoin();

        assertThat(openOrders()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"RESUME", "INTERNAL_ERROR"})
    void norOfASessionThatIsPresent(Cause cause) {
        bringAbout(cause, oweAGuard());
        share(Site.NORTH).cancelOnDisconnect(500);

        rejoin();

        assertThat(openOrders()).isOne();
    }

    /** The holder that its gateway knew of is lost with the history. */
    @ParameterizedTest
    @EnumSource(names = {"RESUME", "RECOVER"})
    void aSharersGuardOutlivesTheHistoryThatItHadSeen(Cause cause) {
        logOnWithOrder(Site.NORTH).close();
        FakeDisk backup = backUp();
        PlainClient lost = logOn(Site.NORTH);
        lost.buy("lost");
        lost.awaitAnswer("lost");
        lost.close();
        PlainClient sharer = share(Site.SOUTH);
        cutOff();
        askAndLeave(sharer);

        bringAbout(cause, backup);
        rejoin();

        assertThat(openOrders()).isZero();
    }

    @Test
    void butItHasNotSeenWhatTakesThePlaceOfThatHistory() {
        FakeDisk backup = backUp();
        fillTheJournal();
        PlainClient sharer = share(Site.SOUTH);
        cutOff();
        askAndLeave(sharer);

        bringAbout(Cause.RESUME, backup);
        report("later");
        rejoin();

        assertThat(openOrders()).isOne();
    }

    @Test
    void aLostDisconnectDoesNotPassForALaterOne() {
        PlainClient holder = logOnWithOrder(Site.NORTH);
        holder.cancelOnDisconnect(500);
        FakeDisk backup = backUp();
        fillTheJournal();
        holder.close();
        run(2000);
        PlainClient sharer = share(Site.SOUTH);
        network.cut(Site.SOUTH.ordinal(), NORTH);
        askAndLeave(sharer);
        cutOff();

        bringAbout(Cause.RESUME, backup);
        assertThat(openOrders()).isZero();
        report("later");
        rejoin();

        assertThat(openOrders()).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void aWithdrawnReceiptsReportComesAgain(Cause cause) {
        FakeDisk backup = oweAWithdrawal();

        bringAbout(cause, backup);
        rejoin();

        assertThat(replayed()).containsExactly("unread");
    }

    @ParameterizedTest
    @EnumSource
    void soDoesARejectedOneThoughAnotherReceiptFollows(Cause cause) {
        FixReader reader = logOnAt(Site.SOUTH);
        confirm(reader, "rejected");
        FakeDisk backup = backUp();
        rejectAndConfirmInACut(reader);
        reader.close();
        run(2000);

        bringAbout(cause, backup);
        rejoin();

        assertThat(replayed()).containsExactly("rejected");
    }

    @Test
    void thatReceiptStillCountsIfItsConnectionOutlivesTheCut() {
        FixReader reader = logOnAt(Site.SOUTH);
        confirm(reader, "read");
        confirm(reader, "rejected");
        rejectAndConfirmInACut(reader);

        rejoin();
        assertThat(reader.isLoggedOut()).isFalse();
        reader.close();

        assertThat(replayed()).containsExactly("rejected");
    }

    /** Each logon gives out one more of the versions that the closed connection knew as its own. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aWithdrawalFromALostHistoryHidesNoReport(int logonsInTheNewEra) {
        confirm(logOnAt(Site.SOUTH), "kept");
        FakeDisk backup = backUp();
        fillTheJournal();
        confirm(logOnAt(Site.SOUTH), "lost");
        FixReader last = logOnAt(Site.SOUTH);
        confirm(last, "unread");
        withdrawInACut(last);

        bringAbout(Cause.RESUME, backup);
        report("new");
        for (int i = 0; i < logonsInTheNewEra; i++) {
            logOnAt(Site.NORTH).close();
        }
        rejoin();

        assertThat(replayed()).contains("new");
    }

    @Test
    void norDoesItHideThatAnEraWasSkipped() {
        FakeDisk backup = oweAWithdrawal();

        override(backup, replica -> Operator.resume(venue, replica, Site.SOUTH, 2));
        rejoin();

        assertThat(replayed()).containsExactly("read", "unread");
    }

    @Test
    void aWithdrawalOfAMarkThatIsLostAltogetherWritesNone() {
        FakeDisk backup = backUp();
        oweAWithdrawal();
        bringAbout(Cause.RESUME, backup);
        long position = venue.replica(Site.WEST, 0).replica().position();

        rejoin();

        assertThat(venue.replica(Site.WEST, 0).replica().position()).isEqualTo(position);
    }

    private FakeDisk oweAGuard() {
        logOnWithOrder(Site.NORTH).close();
        FakeDisk backup = backUp();
        PlainClient client = logOn(Site.SOUTH);
        cutOff();
        askAndLeave(client);
        return backup;
    }

    private void askAndLeave(PlainClient client) {
        client.cancelOnDisconnect(500);
        run(50);
        client.close();
        run(2000);
    }

    private FakeDisk oweAWithdrawal() {
        confirm(logOnAt(Site.SOUTH), "read");
        FixReader reader = logOnAt(Site.SOUTH);
        confirm(reader, "unread");
        FakeDisk backup = backUp();
        fillTheJournal();
        run(2500); // It reads its record again, at a position that may be lost.
        withdrawInACut(reader);
        return backup;
    }

    private void withdrawInACut(FixReader reader) {
        cutOff();
        reader.askForAllAgain();
        run(50);
        reader.close();
        run(2000);
    }

    private void rejectAndConfirmInACut(FixReader reader) {
        cutOff();
        reader.rejectLastReport();
        venue.await("a TestRequest", SECOND, reader::answerTestRequests);
        run(50);
    }

    private void bringAbout(Cause cause, FakeDisk backup) {
        switch (cause) {
            case SKIP -> fillTheJournal();
            case RESUME -> override(backup, replica -> Operator.resume(venue, replica, Site.SOUTH));
            case RECOVER -> override(backup, replica -> Operator.recover(venue, replica, Site.SOUTH));
            case INTERNAL_ERROR -> failEachCore();
        }
    }

    private void override(FakeDisk backup, Function<SimulatedReplica, String> command) {
        venue.acceptLoss();
        venue.replicas.forEach(SimulatedReplica::kill);
        network.heal();
        List<SimulatedReplica> pair = List.of(venue.replica(Site.NORTH, 0), venue.replica(Site.WEST, 0));
        Scenario.restartWith(pair.get(0), FakeDisk::wipe);
        Scenario.restartWith(pair.get(1), disk -> disk.restore(backup));
        run(2000);
        assertThat(pair.stream().map(command)).containsOnly("");
        run(4000);
    }

    private void failEachCore() {
        var survived = new ArrayList<RuntimeException>();
        south.loop().onSurvival(survived::add);
        south.loop().setWakeHook(() -> {
            if (StackWalker.getInstance().walk(frames -> frames.anyMatch(DebtsTest::isATurnOfACore))) {
                throw new IllegalStateException("a bug");
            }
        });
        run(2000); // Each core wakes its thread as it dials.
        south.loop().setWakeHook(null);
        assertThat(survived).isNotEmpty();
    }

    private static boolean isATurnOfACore(StackWalker.StackFrame frame) {
        return frame.getClassName().equals(GatewayCore.class.getName())
                && frame.getMethodName().equals("takeTurn");
    }

    /** Its clients' connections stay. */
    private void cutOff() {
        int firstOwnPort = south.node.address().port();
        south.loop().setRedirect(address -> address.port() < firstOwnPort ? new Address("nowhere", 1) : address);
    }

    private void rejoin() {
        south.joinEngines();
        run(6000);
    }

    private FakeDisk backUp() {
        run(500);
        return venue.replica(Site.WEST, 0).disk.copy();
    }

    /** With more of another session's actions than a gateway without sessions reads after a cut. */
    private void fillTheJournal() {
        PlainClient other = logOn(Site.NORTH, 2);
        other.instrument = 2;
        for (int i = 0; i <= GatewaySettings.TINY.smallGap(); i++) {
            String id = "filler-" + ++ids;
            other.cancel(id, "none");
            other.awaitAnswer(id);
        }
        other.close();
    }

    /** It cancels them too. */
    private int openOrders() {
        PlainClient desk = logOn(Site.NORTH, 2);
        String id = "sweep-" + ++ids;
        desk.cancelAll(id);
        return Integer.parseInt(desk.awaitAnswer(id).substring((id + " swept ").length()));
    }

    private FixReader logOnAt(Site site) {
        serveFix(site);
        var reader = new FixReader(venue, site, site.ordinal(), "");
        venue.await("the logon", 5 * SECOND, reader::isAnswered);
        return reader;
    }

    private void report(String id) {
        PlainClient sharer = share(Site.NORTH);
        sharer.buy(id);
        run(200);
        assertThat(sharer.heard).singleElement().asString().endsWith("RESTED");
        sharer.close();
    }

    private void confirm(FixReader reader, String id) {
        report(id);
        for (int left = 2000 + REVOCABLE_MS; left > 0; left -= 50) {
            reader.answerTestRequests();
            run(50);
        }
        assertThat(reader.clientIds()).contains(id);
    }

    private List<String> replayed() {
        FixReader reader = logOnAt(Site.NORTH);
        run(2000);
        return reader.clientIds();
    }
}
