package halyard.simulator.text;

import static halyard.simulator.text.TextVenue.MS;

import halyard.client.Ack;
import halyard.client.Bust;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.Disconnect;
import halyard.client.FillReport;
import halyard.client.GatewayAddress;
import halyard.client.Listing;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import halyard.simulator.SimulationFailure;
import halyard.simulator.text.Findings.Promise;
import halyard.simulator.text.HeardStream.Start;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads an HTTP session's reports with the Java library. Its process is restarted, with its saved cursors or with none. */
final class LibraryReader implements AuditedClient, ClientListener {
    private final TextVenue venue;
    private final List<GatewayAddress> gateways;
    private final int session;
    private final long meanLifeNs;
    private final List<List<HeardStream>> abandoned = new ArrayList<>();
    private List<HeardStream> shards = List.of();
    private boolean isConnected;
    private boolean restless = true;

    LibraryReader(TextVenue venue, List<GatewayAddress> gateways, int session) {
        this.venue = venue;
        this.gateways = gateways;
        this.session = session;
        meanLifeNs = venue.pick(List.of(150, 600, 2000)) * MS;
    }

    @Override
    public void start() {
        abandoned.add(shards);
        shards = HeardStream.ofEachShard(venue, toString(), Start.NOW);
        launch(Cursors.NONE);
    }

    @Override
    public void calmDown() {
        restless = false;
    }

    @Override
    public boolean isSettled() {
        return isConnected;
    }

    @Override
    public boolean hasCaughtUp(TrueHistory history) {
        return IntStream.range(0, shards.size())
                .allMatch(shard -> shards.get(shard).hasTheLastOf(history.numberedReportsOf(session, shard)));
    }

    @Override
    public void audit(TrueHistory history) {
        abandoned.forEach(streams -> audit(streams, history, false));
        audit(shards, history, true);
    }

    @Override
    public void onConnected(GatewayAddress gateway, Listing listing) {
        venue.log(toString(), "is connected to " + gateway);
        isConnected = true;
        shards.forEach(HeardStream::onStarted);
    }

    @Override
    public void onReport(Ack ack) {
        hear(ack.instrument, ack.position, TrueReport.nameOf(ack.instrument, ack.epoch, ack.sequence));
    }

    @Override
    public void onCut(Ack cut) {
        hear(
                cut.instrument,
                cut.position,
                TrueReport.nameOf(cut.instrument, cut.epoch, cut.sequence) + "-X" + cut.orderId);
    }

    @Override
    public void onFill(FillReport fill) {
        String ofAction = TrueReport.nameOf(fill.instrument, fill.epoch, fill.sequence);
        hear(fill.instrument, fill.position, ofAction + TrueReport.Fill.suffixOf(fill.maker, fill.fillIndex));
    }

    @Override
    public void onBust(Bust bust) {
        hear(
                bust.tradeId().instrument(),
                bust.position(),
                TrueReport.nameOf(bust.tradeId().instrument(), bust.epoch(), bust.sequence())
                        + TrueReport.Bust.suffixOf(bust.maker()));
    }

    @Override
    public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
        venue.log(toString(), "leaves " + gateway + ": " + disconnect);
        isConnected = false;
        if (disconnect.cause() == Disconnect.Cause.FAULTY) {
            throw new SimulationFailure("gateway " + gateway + " broke the protocol: " + disconnect.reason());
        }
    }

    @Override
    public void onRefused(String reason) {
        throw new SimulationFailure(this + " was refused: " + reason);
    }

    @Override
    public String toString() {
        return "library-" + session;
    }

    private void launch(Cursors saved) {
        Site home = venue.pick(List.of(Site.values()));
        venue.log(toString(), "starts in " + home + " with " + saved);
        FakeLoop loop = venue.world.newLoop(toString(), home.ordinal());
        var started = new ClientCore(
                loop, ClientSettings.of(gateways, home, venue.key, session).withCursors(saved), this);
        loop.start(self -> started);
        isConnected = false;
        disturbLater(loop, started);
    }

    private void disturbLater(FakeLoop loop, ClientCore running) {
        venue.world.after(venue.random.nextLong(MS, 2 * meanLifeNs), () -> {
            if (restless && venue.oneIn(3)) {
                venue.world.network().resetLinksOf(loop);
                disturbLater(loop, running);
            } else if (restless) {
                loop.kill();
                if (venue.oneIn(2)) {
                    launch(running.reportCursors());
                } else {
                    start();
                }
            }
        });
    }

    private void hear(int instrument, long position, String name) {
        venue.log(toString(), "< " + name + " at position " + position);
        int shard = venue.shardOf(instrument);
        venue.onHeard(shard, position);
        venue.findings.require(
                shards.get(shard).add(name), Promise.REPORTS_IN_ORDER, () -> this + " had " + name + " twice");
    }

    private void audit(List<HeardStream> streams, TrueHistory history, boolean isStillRead) {
        for (int shard = 0; shard < streams.size(); shard++) {
            streams.get(shard).audit(history.numberedReportsOf(session, shard), isStillRead);
        }
    }
}
