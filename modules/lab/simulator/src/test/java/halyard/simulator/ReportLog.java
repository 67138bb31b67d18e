package halyard.simulator;

import halyard.client.Ack;
import halyard.client.Bust;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.Disconnect;
import halyard.client.Failure;
import halyard.client.FeedListener;
import halyard.client.FeedUpdate;
import halyard.client.FillReport;
import halyard.client.GatewayAddress;
import halyard.client.Reply;
import halyard.client.Subscription;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.InstrumentStatus;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.orders.StepKind;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A session on the Java library, that writes down what it is told. */
final class ReportLog implements ClientListener, FeedListener {
    final List<String> reports = new ArrayList<>();
    final List<String> statuses = new ArrayList<>();
    final ClientCore core;

    private final SimulatedVenue venue;
    private final FakeLoop loop;
    private final Map<Long, String> answers = new HashMap<>();
    private final Set<Long> rejected = new HashSet<>();
    private long lastTag;

    ReportLog(SimulatedVenue venue, Site site, int session, Cursors from) {
        this(venue, site, session, from, UnaryOperator.identity());
    }

    ReportLog(SimulatedVenue venue, Site site, int session, Cursors from, UnaryOperator<Loop> wrapper) {
        this.venue = venue;
        loop = venue.world.newLoop("log-" + session + "-" + site, site.ordinal());
        var gateway = new GatewayAddress(site, venue.gateway(site).node.address());
        core = new ClientCore(
                wrapper.apply(loop),
                ClientSettings.of(List.of(gateway), site, SimulatedVenue.KEY, session)
                        .withCursors(from),
                this);
        core.shareSession();
        core.subscribe(Subscription.WHOLE_VENUE, this);
        loop.start(started -> core);
        venue.await("a logon", SimulatedVenue.SECOND, () -> core.isReady() && core.feedPosition(0) >= 0);
    }

    boolean wasRejected(long tag) {
        return rejected.contains(tag);
    }

    void wake() {
        loop.wake();
    }

    /** Sends them together, and returns their answers. */
    List<String> send(Action... actions) {
        long first = lastTag + 1;
        for (Action action : actions) {
            core.resubmit(action, ++lastTag);
        }
        loop.wake();
        venue.await(
                "the answers",
                SimulatedVenue.SECOND,
                () -> LongStream.rangeClosed(1, lastTag).allMatch(answers::containsKey));
        venue.world.runFor(20 * SimulatedVenue.MS);
        return LongStream.rangeClosed(first, lastTag).mapToObj(answers::get).toList();
    }

    void changeRisk(String id, RiskChange change, List<Boolean> wereNew) {
        core.changeRisk(ClientId.of(id), change, new Reply<>() {
            @Override
            public void onAnswer(Boolean isNew) {
                wereNew.add(isNew);
            }

            @Override
            public void onFailure(Failure failure) {
                throw new AssertionError(failure);
            }
        });
    }

    @Override
    public void onAcked(long tag, Ack ack) {
        answers.put(
                tag,
                (ack.repeat ? "again " : "")
                        + withFills(ack)
                        + (ack.step == StepKind.BID ? ", " + withFills(ack.offer()) : ""));
    }

    @Override
    public void onFailed(long tag, Action action, Failure failure) {
        answers.put(tag, failure.reason());
        if (failure.kind() == Failure.Kind.REJECTED) {
            rejected.add(tag);
        }
    }

    @Override
    public void onReport(Ack ack) {
        Object why = ack.cancelCause == CancelCause.NONE ? ack.step : ack.cancelCause;
        reports.add((ack.clientId.isEmpty() ? ack.refId : ack.clientId) + " " + why + " " + ack.outcome + " "
                + ack.openQuantity);
    }

    @Override
    public void onCut(Ack cut) {
        onReport(cut);
    }

    @Override
    public void onFill(FillReport fill) {
        reports.add(fill.clientId + " fills " + fill.quantity + " leaving " + fill.openQuantity);
    }

    @Override
    public void onBust(Bust bust) {
        reports.add(bust.clientId() + " loses " + bust.quantity() + " of trade " + bust.tradeSequence());
    }

    @Override
    public void onRefused(String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
        throw new AssertionError(disconnect);
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        restricted.forEach(status -> statuses.add(status.state() + " " + status.phase()));
    }

    @Override
    public void onStatusChange(StatusChange change) {
        InstrumentStatus status =
                InstrumentStatus.unrestricted(change.instrument()).with(change);
        statuses.add(status.state() + " " + status.phase());
    }

    @Override
    public void onUpdate(FeedUpdate update) {}

    private static String withFills(Ack ack) {
        return ack.outcome + " "
                + IntStream.range(0, ack.fillCount)
                        .mapToLong(i -> ack.fill(i).quantity)
                        .sum();
    }
}
