package halyard.simulator.text;

import static halyard.simulator.text.TextVenue.MS;

import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.simulator.text.Request.Flaw;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Seeded requests on a few books. An amendment names the ID of any recent request, whatever became of that. Each run
 * draws how often requests are invalid and IDs are used again, so some runs are orderly and some are not at all.
 */
final class RandomRequests {
    static final String QUOTE_PREFIX = "quote";

    private static final int ACCOUNTS = 3;
    private static final List<ActionKind> AMENDMENTS =
            List.of(ActionKind.REPLACE, ActionKind.REPLACE, ActionKind.REPLACE, ActionKind.REDUCE, ActionKind.CANCEL);

    private final TextVenue venue;
    private final RandomGenerator random;
    private final List<TextClient> traders;
    private final int instruments;
    private final long meanGapNs;
    private final int flawPercent;
    private final int reusePercent;
    private final int runPercent;
    private final int termsPercent;
    private final FakeLoop clock;
    private int ids;
    private boolean stopped;

    RandomRequests(TextVenue venue, List<TextClient> traders) {
        this.venue = venue;
        this.traders = traders;
        random = venue.random;
        clock = venue.world.newLoop("traders-clock", 0);
        instruments = venue.shardCount + random.nextInt(2);
        meanGapNs = random.nextLong(8, 50) * MS;
        flawPercent = venue.pick(List.of(0, 5, 30));
        reusePercent = venue.pick(List.of(0, 5, 30));
        runPercent = venue.pick(List.of(0, 3, 15));
        termsPercent = venue.pick(List.of(0, 0, 20, 60));
    }

    void start(boolean sendsQuotes) {
        if (stopped) {
            return;
        }
        List<Connection> ready = readyConnections();
        if (!ready.isEmpty()) {
            Connection chosen = venue.pick(ready);
            boolean isRace = venue.oneIn(3);
            for (int burst = venue.oneIn(6) ? random.nextInt(2, venue.oneIn(5) ? 40 : 8) : 1; burst > 0; burst--) {
                act(isRace ? venue.pick(ready) : chosen);
            }
            if (random.nextInt(100) < runPercent) {
                pipelineARun(chosen);
            }
            if (chosen instanceof HttpPipeline http && venue.oneIn(30)) {
                massCancel(http, sendsQuotes && venue.oneIn(2));
            } else if (sendsQuotes && chosen instanceof HttpPipeline http && venue.oneIn(2)) {
                massQuote(http);
            } else if (chosen instanceof FixConnection && venue.oneIn(3)) {
                askStatus(chosen);
            }
        }
        venue.world.after(random.nextLong(2 * meanGapNs), () -> start(sendsQuotes));
    }

    void stop() {
        stopped = true;
    }

    private void act(Connection connection) {
        int pick = venue.sent.all().isEmpty() ? 0 : random.nextInt(100);
        boolean keepsToItsOwn = !venue.oneIn(3);
        Action action = newOrder();
        if (pick >= 85) {
            boolean prefersFailed = venue.oneIn(2);
            action.set(recent(each -> !prefersFailed || !isAcked(each)).action);
        } else if (pick >= 30) {
            action = amendmentOf(recent(each -> !keepsToItsOwn || each.connection.equals(connection)).action);
        }
        if (pick > 0 && pick < 85 && random.nextInt(100) < reusePercent) {
            reuseAnId(action);
        }
        submit(connection, action, flawPercent);
    }

    private void submit(Connection connection, Action action, int percentFlawed) {
        boolean isUsed = !venue.sent.usesOf(action.clientId.toString()).isEmpty();
        // Over HTTP, a client may say that an ID is new only if it surely is.
        boolean isResubmission = isUsed ? connection instanceof HttpPipeline || !venue.oneIn(3) : venue.oneIn(5);
        connection.submit(
                new Request(action, drawFlaw(action, percentFlawed), isResubmission, connection, venue.world.nowNs()));
    }

    /** Each names the last, from an old order or a new one, and many may be invalid. Soon afterwards one ID goes to another order, and the last is named. */
    private void pipelineARun(Connection connection) {
        List<Action> run = new ArrayList<>();
        int percentFlawed = venue.pick(List.of(0, 50, 90));
        Action last = recent(this::isAcked).action;
        if (venue.oneIn(2)) {
            last = newOrder();
            run.add(last);
            submit(connection, last, percentFlawed / 2);
        }
        for (int length = random.nextInt(2, venue.oneIn(4) ? 24 : 6); run.size() < length; ) {
            last = amendmentOf(last);
            run.add(last);
            submit(connection, last, percentFlawed);
        }
        Action follower = amendmentOf(last);
        soon(() -> {
            if (connection.isReady()) {
                submit(connection, follower, 0);
            }
        });
        if (reusePercent > 0) {
            Action reuse = venue.oneIn(2)
                    ? newOrder()
                    : amendmentOf(recent(each -> shareAScope(each.action, follower)).action);
            reuse.account = last.account;
            reuse.instrument = last.instrument;
            reuse.clientId.set(venue.pick(List.of(run.get(0), venue.pick(run), last)).clientId);
            soon(() -> submit(
                    connection.isReady() && venue.oneIn(2) ? connection : venue.pick(readyConnections()), reuse, 0));
        }
    }

    private void soon(Runnable step) {
        venue.world.after(random.nextLong(1L << random.nextInt(20, 29)), () -> {
            if (!stopped && !readyConnections().isEmpty()) {
                step.run();
            }
        });
    }

    private List<Connection> readyConnections() {
        return traders.stream()
                .map(TextClient::readyConnection)
                .filter(Objects::nonNull)
                .toList();
    }

    private static boolean shareAScope(Action one, Action other) {
        return one.account == other.account && one.instrument == other.instrument;
    }

    private Action amendmentOf(Action named) {
        Action action = newOrder();
        action.clearTerms();
        action.kind = venue.pick(AMENDMENTS);
        action.account = named.account;
        action.instrument = named.instrument;
        action.refId.set(named.clientId);
        action.price = random.nextInt(96, 105);
        action.quantity = action.kind == ActionKind.REDUCE ? random.nextInt(1, 10) : action.quantity;
        return action;
    }

    private void askStatus(Connection fix) {
        var action = new Action();
        action.set(recent(each -> true).action);
        action.kind = ActionKind.CANCEL;
        action.refId.set(action.clientId);
        action.clientId.setText("q" + ++ids);
        var question = new Request(action, Flaw.NONE, false, fix, venue.world.nowNs());
        question.isQuestion = true;
        fix.submit(question);
    }

    /** Its cancels are reports of the orders' own sessions. */
    private void massCancel(HttpPipeline http, boolean ofQuotes) {
        String body = Json.object()
                .put("client_id", "m" + ++ids)
                .put("scope", ofQuotes ? "quotes" : "account")
                .put("account", random.nextInt(1, ACCOUNTS + 1))
                .toString();
        http.ask("POST /v1/orders/mass_cancel", body, answer -> {});
    }

    /** It has one entry, since an ID has no scope here. Its sides are checked as reports, on every interface. */
    private void massQuote(HttpPipeline http) {
        ObjectNode body = Json.object()
                .put("client_id", QUOTE_PREFIX + ++ids)
                .put("session", http.session)
                .put("account", random.nextInt(1, ACCOUNTS + 1));
        body.putArray("quotes")
                .addObject()
                .put("instrument", TextVenue.symbolOf(random.nextInt(1, instruments + 1)))
                .put("bid_price", random.nextInt(99, 101))
                .put("bid_quantity", random.nextInt(40))
                .put("offer_price", random.nextInt(101, 103))
                .put("offer_quantity", random.nextInt(40));
        http.ask("POST /v1/quotes", body.toString(), answer -> {});
    }

    private Action newOrder() {
        var action = new Action();
        action.account = random.nextInt(1, ACCOUNTS + 1);
        action.instrument = random.nextInt(1, instruments + 1);
        action.clientId.setText("t" + ++ids);
        action.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        action.timeInForce = venue.oneIn(5) ? venue.pick(List.of(TimeInForce.values())) : TimeInForce.GTC;
        action.quantity = random.nextInt(1, venue.oneIn(30) ? 500 : 60);
        boolean isMarket = !action.timeInForce.mayRest() && venue.oneIn(3);
        action.price =
                isMarket ? Action.MARKET_PRICE : 100L + random.nextInt(-3, 4) + (action.side == Side.BUY ? -2 : 2);
        if (action.timeInForce == TimeInForce.GTC && random.nextInt(100) < termsPercent) {
            addTerms(action);
        }
        return action;
    }

    private void addTerms(Action order) {
        var terms = new OrderTerms();
        terms.selfTrade = venue.pick(List.of(SelfTradeMode.values()));
        if (venue.oneIn(3)) {
            terms.stopPrice = random.nextInt(98, 103);
            order.price = venue.oneIn(2) ? Action.MARKET_PRICE : order.price;
        } else if (venue.oneIn(2)) {
            terms.peak = random.nextInt(5, 20);
        }
        if (venue.oneIn(4)) {
            terms.expiresMicros = (clock.wallMicros() / 1000 + random.nextInt(2000)) * 1000;
        }
        order.setTerms(terms);
    }

    /** Mostly one that is still free. */
    private void reuseAnId(Action action) {
        boolean mayBeAcked = venue.oneIn(4);
        Predicate<Request> fits = each -> shareAScope(each.action, action) && (mayBeAcked || !isAcked(each));
        Request earlier = recent(fits);
        if (fits.test(earlier)) {
            action.clientId.set(earlier.action.clientId);
        }
    }

    private Flaw drawFlaw(Action action, int percent) {
        if (random.nextInt(100) >= percent) {
            return Flaw.NONE;
        }
        return action.hasQuantity() && !venue.oneIn(3) ? Flaw.OFF_THE_LOT : Flaw.UNKNOWN_FIELD;
    }

    private boolean isAcked(Request request) {
        return venue.sent.wasAckedBefore(request.id, Long.MAX_VALUE);
    }

    /** One of the latest that fit, or the very latest if none of the last hundred does. */
    private Request recent(Predicate<Request> fits) {
        List<Request> all = venue.sent.all();
        List<Request> fitting = all.subList(Math.max(0, all.size() - 100), all.size()).stream()
                .filter(fits)
                .toList();
        if (fitting.isEmpty()) {
            return all.get(all.size() - 1);
        }
        int reach = Math.min(fitting.size(), venue.pick(List.of(1, 3, 8, 100)));
        return fitting.get(fitting.size() - 1 - random.nextInt(reach));
    }
}
