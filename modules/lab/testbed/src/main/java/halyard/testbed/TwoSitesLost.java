package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.SiteRecovery;
import halyard.admin.StoppedGateways;
import halyard.admin.UsedEras;
import halyard.admin.Wait;
import halyard.client.ClientBuilder;
import halyard.client.Cursors;
import halyard.client.HalyardClient;
import halyard.client.HalyardException;
import halyard.client.HistoryChange;
import halyard.client.Receipt;
import halyard.client.Request;
import halyard.client.Retries;
import halyard.flow.Phase;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.VenueFolder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/** The manual's drill: North and South are lost for good under load, and the venue goes on from West. One firm reconciles. */
final class TwoSitesLost implements Scenario.Script {
    private static final int TARGET_SECONDS = 60;
    private static final int SESSION = 60_000;
    private static final int ORDERS_ON_EACH_SIDE_OF_THE_CUT = 200;
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Trial trial;
    private final ScenarioSize size;
    private final Firm firm;
    private final Queue<HistoryChange> told = new ConcurrentLinkedQueue<>();
    private final Map<Request, Receipt> receipts = new LinkedHashMap<>();
    private int orders;

    TwoSitesLost(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        firm = trial.cluster.venue().firms().get(0);
    }

    @Override
    public double expectedSeconds() {
        return size.seconds() + 2.0 * TARGET_SECONDS;
    }

    @Override
    public void play() {
        trial.start();
        try (HalyardClient first = connect(Cursors.NONE)) {
            trial.loadUntilLost(trial.flow(size.endlessPeak()), load -> loseBothSites(load, first));
            long startNs = System.nanoTime();
            SiteRecovery recovery = recover();
            HistoryChange change = hearEveryCut();
            try (HalyardClient second = connect(change.resumeFrom())) {
                cancelAnOrder(second);
                trial.card.atMost(
                        "from the stand-in's start to a cancel's ack, s",
                        (System.nanoTime() - startNs) / 1e9,
                        TARGET_SECONDS);
                reconcile(second, change, recovery);
            }
        } catch (CompletionException | HalyardException e) {
            throw new ClusterException("the firm could not go on: " + e.getMessage());
        }
        trial.say("Starting South on an empty folder...");
        trial.card.show("until all three sites serve again, s", trial.restore());
        trial.placePrimaries(trial.cluster.venue()::homeOf);
        trial.load(
                trial.traffic(trial.wholeVenue(), Phase.of(size.rate(), (double) Trial.WARM_UP.toSeconds())),
                load -> {});
    }

    private void loseBothSites(CheckedLoad load, HalyardClient client) {
        place(client);
        load.awaitElapsed(load.elapsedNs() + size.seconds() * Trial.SECOND_NS);
        trial.announce(load, "West's links fail, and then North and South are lost with their disks");
        trial.cluster.isolate(Site.WEST);
        place(client);
        for (Site site : List.of(Site.NORTH, Site.SOUTH)) {
            trial.cluster.kill(site.toString());
            Folders.delete(trial.dataOf(site));
        }
    }

    private SiteRecovery recover() {
        trial.say("Starting an empty stand-in for North, and recovering...");
        trial.cluster.heal();
        trial.cluster.startOnly(trial.cluster.engineIn(Site.NORTH));
        var recovery = new SiteRecovery(trial.cluster.venue(), StoppedGateways.NONE);
        recovery.recover(
                recovery.survey(Site.WEST),
                new UsedEras(new VenueFolder(trial.cluster.folder().path())),
                0,
                (shard, cut) -> trial.say(Text.format("Shard %d is cut after position %,d.", shard, cut.position())));
        return recovery;
    }

    /** The shards come back at different moments, so a firm may be stopped once for each. */
    private HistoryChange hearEveryCut() {
        HistoryChange latest = nextChange();
        var cuts = new ArrayList<>(latest.cuts());
        while (cuts.size() < trial.cluster.venue().shardCount()) {
            try (HalyardClient unused = connect(latest.resumeFrom())) {
                latest = nextChange();
            } catch (HalyardException refusedAtOnce) {
                latest = nextChange();
            }
            cuts.addAll(latest.cuts());
        }
        return new HistoryChange(cuts, latest.resumeFrom());
    }

    private HistoryChange nextChange() {
        if (!Wait.until(PATIENCE, () -> !told.isEmpty())) {
            throw new ClusterException("the firm was not told of every cut");
        }
        return told.remove();
    }

    private void cancelAnOrder(HalyardClient client) {
        Request oldest = receipts.keySet().iterator().next();
        client.submit(Request.cancel(oldest.account(), oldest.symbol(), "drill-cancel", oldest.clientId()))
                .join();
    }

    /** What the firm was not told to be void must stand. The rest is new to the venue, and waits for the opening. */
    private void reconcile(HalyardClient client, HistoryChange change, SiteRecovery recovery) {
        Map<Boolean, List<Request>> byLoss = receipts.keySet().stream()
                .collect(Collectors.partitioningBy(order ->
                        change.voids(receiptOf(order).shard(), receiptOf(order).position())));
        List<CompletableFuture<Receipt>> kept = byLoss.getOrDefault(false, List.of()).stream()
                .map(client::resubmit)
                .toList();
        List<CompletableFuture<Receipt>> lost = byLoss.getOrDefault(true, List.of()).stream()
                .map(client::resubmit)
                .toList();
        List<Long> places = kept.stream()
                .map(CompletableFuture::join)
                .filter(Receipt::repeat)
                .map(Receipt::position)
                .toList();
        if (!places.equals(byLoss.getOrDefault(false, List.of()).stream()
                .map(order -> receiptOf(order).position())
                .toList())) {
            trial.fail("an ack from before the cut did not stand");
        }
        if (Wait.until(Duration.ofSeconds(1), () -> lost.stream().anyMatch(CompletableFuture::isDone))) {
            trial.fail("an order was answered for good before the venue was opened");
        }
        trial.say("Opening the venue...");
        recovery.open();
        if (lost.stream().map(CompletableFuture::join).anyMatch(Receipt::repeat)) {
            trial.fail("an order that West never had was taken for a repeat");
        }
        trial.card.requireAll("the firm's acks that stood", places.size(), ORDERS_ON_EACH_SIDE_OF_THE_CUT);
        trial.card.requireAll("those that it was told were void", lost.size(), ORDERS_ON_EACH_SIDE_OF_THE_CUT);
    }

    private Receipt receiptOf(Request order) {
        return Objects.requireNonNull(receipts.get(order));
    }

    private void place(HalyardClient client) {
        List<Instrument> instruments = trial.cluster.venue().instruments();
        Map<Request, CompletableFuture<Receipt>> sent = new LinkedHashMap<>();
        for (int i = 0; i < ORDERS_ON_EACH_SIDE_OF_THE_CUT; i++) {
            Request order = Request.limit(
                    firm.firstAccount(),
                    instruments.get(i % instruments.size()).symbol(),
                    "drill-" + ++orders,
                    Side.BUY,
                    1,
                    1);
            sent.put(order, client.submit(order));
        }
        sent.forEach((order, receipt) -> receipts.put(order, receipt.join()));
    }

    private HalyardClient connect(Cursors cursors) {
        ClientBuilder builder = HalyardClient.builder()
                .home(Site.NORTH)
                .key(trial.cluster.folder().keyOf(firm))
                .session(SESSION)
                .retries(Retries.ALL)
                .patience(PATIENCE)
                .resumeFrom(cursors)
                .onHistoryChanged(told::add)
                .onKept(kept ->
                        trial.fail("the voided ack of " + kept.clientId() + " was kept, though West never had it"));
        trial.cluster
                .venue()
                .gateways()
                .forEach(gateway ->
                        builder.gateway(gateway.site(), gateway.address().toString()));
        return builder.connect();
    }
}
