package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.client.ClientBuilder;
import halyard.client.HalyardClient;
import halyard.client.HalyardException;
import halyard.client.Receipt;
import halyard.client.Request;
import halyard.client.Retries;
import halyard.flow.FlowRow;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;

/** A venue's very first actions, and what they were told. */
final class FirstIds {
    static final int COUNT = 1_000;

    private final ClusterFolder folder;
    private final List<Request> requests = new ArrayList<>();
    private final List<Receipt> firstReceipts;
    private int session;

    /** Takes the flow's first rows and sends them. */
    FirstIds(ClusterFolder folder, FlowSource flow) {
        this.folder = folder;
        String[] symbols = FlowScope.of(folder.venue()).symbols();
        FlowRow row = new FlowRow();
        while (requests.size() < COUNT && flow.next(row)) {
            Action action = row.action;
            requests.add(new Request(
                    action.kind,
                    action.account,
                    symbols[action.instrument],
                    action.clientId.toString(),
                    action.hasRef() ? action.refId.toString() : null,
                    action.side,
                    action.timeInForce,
                    action.price,
                    action.quantity));
        }
        firstReceipts = send(Site.NORTH, HalyardClient::submit);
    }

    /** At once, after a takeover and after a rebuild. A short recorded load follows. */
    void resubmitThroughFaults(Trial trial, ScenarioSize size) {
        requireRemembered(trial, "at the end", Site.NORTH);

        trial.say("Killing North...");
        trial.cluster.kill(Site.NORTH.toString());
        requireRemembered(trial, "after a takeover", Site.SOUTH);

        resubmitAfterARebuild(trial);

        trial.say("Trading on with the rebuilt replicas as primaries, with a record...");
        trial.load(trial.traffic(trial.wholeVenue(), Phase.of(size.rate(), size.seconds())), load -> {});
    }

    /** North must be down. */
    void resubmitAfterARebuild(Trial trial) {
        trial.say("Rebuilding North from an empty disk...");
        Folders.delete(trial.dataOf(Site.NORTH));
        trial.card.show("rebuild from an empty disk, s", trial.restoreWithIndexes());
        trial.placePrimaries(shard -> Site.NORTH);
        requireRemembered(trial, "after the rebuild", Site.NORTH);
    }

    void requireRemembered(Trial trial, String when, Site site) {
        trial.card.requireAll("first outcomes " + when, countRemembered(site), COUNT);
    }

    /** Resubmits them all in one site, and counts those that get their first outcome, marked as a repeat. */
    private int countRemembered(Site site) {
        List<Receipt> again = send(site, HalyardClient::resubmit);
        int remembered = 0;
        for (int i = 0; i < again.size(); i++) {
            remembered += again.get(i).equals(asRepeat(firstReceipts.get(i))) ? 1 : 0;
        }
        return remembered;
    }

    private List<Receipt> send(Site site, BiFunction<HalyardClient, Request, CompletableFuture<Receipt>> how) {
        List<Receipt> receipts = new ArrayList<>();
        session++;
        for (Firm firm : folder.venue().firms()) {
            try (HalyardClient client = connect(folder, firm, site, session)) {
                requests.stream()
                        .filter(request -> firm.owns(request.account()))
                        .map(request -> how.apply(client, request))
                        .toList()
                        .forEach(receipt -> receipts.add(receipt.join()));
            } catch (CompletionException | HalyardException e) {
                throw new ClusterException("one of the first IDs got no ack in " + site + ": " + e.getMessage());
            }
        }
        return receipts;
    }

    static HalyardClient connect(ClusterFolder folder, Firm firm, Site site, int session) {
        ClientBuilder builder = HalyardClient.builder()
                .home(site)
                .key(folder.keyOf(firm))
                .session(session)
                .retries(Retries.ALL)
                .patience(Duration.ofSeconds(30));
        folder.venue().gateways().stream()
                .filter(gateway -> gateway.site() == site)
                .forEach(gateway -> builder.gateway(site, gateway.address().toString()));
        return builder.connect();
    }

    private static Receipt asRepeat(Receipt first) {
        return new Receipt(
                first.kind(),
                first.account(),
                first.symbol(),
                first.clientId(),
                first.outcome(),
                first.orderId(),
                first.openQuantity(),
                first.filledQuantity(),
                first.epoch(),
                first.sequence(),
                first.timeMicros(),
                true,
                first.fills(),
                first.shard(),
                first.position());
    }
}
