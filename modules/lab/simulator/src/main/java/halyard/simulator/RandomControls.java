package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.client.Cursors;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Mass cancels, an operator's settings, and sessions with cancel-on-disconnect that come and go, all among the faults. */
final class RandomControls {
    private static final int FIRM = 1;
    private static final int FIRST_GUARDED_SESSION = 101;
    private static final long END_LIMIT_NS = 20 * SECOND;
    private static final Setting.Listing LISTING =
            new Setting.Listing(SimulatedVenue.INSTRUMENTS + 1, "LATE", "0.5", "10");

    private final SimulatedVenue venue;
    private final RandomTrading trading;
    private final RandomGenerator random;
    private final List<MassCancel> sent = new ArrayList<>();
    private final List<SimulatedClient> guarded = new ArrayList<>();
    private final ControlAudit audit;
    private final long meanGapNs;
    private int unanswered;
    private int daysEnded;
    private boolean stopped;

    RandomControls(SimulatedVenue venue, RandomTrading trading) {
        this.venue = venue;
        this.trading = trading;
        random = venue.world.random();
        audit = new ControlAudit(venue);
        meanGapNs = random.nextLong(20, 200) * MS;
    }

    void start() {
        venue.world.after(random.nextLong(2 * SECOND), () -> insist(LISTING));
        act();
    }

    /** Stops new work, and lifts the rate limit so that the clients' backlog can end. */
    void stop() {
        stopped = true;
        insist(new Setting.Rate(FIRM, 0));
    }

    /** Call it once the faults have ended. Every guarded session leaves, and later reads what it missed. */
    void finish() {
        venue.await("every mass cancel's and command's answer", END_LIMIT_NS, () -> unanswered == 0);
        guarded.forEach(SimulatedClient::leave);
        venue.world.runFor(2 * SECOND);
        venue.await("every sweep's end", END_LIMIT_NS, audit::isQuiet);
        for (int i = 0; i < guarded.size(); i++) {
            SimulatedClient again = venue.newClient(venue.anySite(), FIRST_GUARDED_SESSION + i, venue.firstCursors());
            venue.awaitStream("the reports of a session that was away", again.core()::reportPosition);
            again.leave();
        }
        for (SimulatedClient client : venue.clients) {
            venue.await("the listing", END_LIMIT_NS, () -> client.knowsSymbol(LISTING.symbol()));
            client.submit(trading.newOrder(LISTING.instrument()), false);
            venue.tally.add(Milestone.LISTED_TRADE, 1);
        }
        venue.settle();
        audit.verify(RandomControls::isGuarded);
    }

    /** Whether a session is one of those that trade only with cancel-on-disconnect. */
    static boolean isGuarded(int sessionKey) {
        return SessionKey.number(sessionKey) >= FIRST_GUARDED_SESSION;
    }

    private void act() {
        if (stopped) {
            return;
        }
        switch (random.nextInt(9)) {
            case 0, 1 -> massCancel();
            case 2, 3 -> restrictForAWhile();
            case 4 -> comeOrGo();
            case 5 -> endDay();
            default -> tradeGuarded();
        }
        venue.world.after(random.nextLong(2 * meanGapNs), this::act);
    }

    private void massCancel() {
        int instrument = random.nextBoolean() ? 0 : anyInstrument();
        // The same few IDs come back in other scopes, where they are new.
        ClientId id = ClientId.of("m" + random.nextInt(1 + sent.size()));
        MassCancel cancel = switch (random.nextInt(sent.isEmpty() ? 5 : 7)) {
            case 0 -> MassCancel.ofFirm(instrument, id);
            case 1, 2 -> MassCancel.ofSession(random.nextInt(1, venue.clients.size() + 1), instrument, id);
            case 3, 4 ->
                new MassCancel(
                        venue.hasMarket && random.nextBoolean() ? MassCancel.Scope.QUOTES : MassCancel.Scope.ACCOUNT,
                        random.nextInt(1, SimulatedVenue.ACCOUNTS + 1),
                        instrument,
                        id);
            default -> sent.get(Math.max(0, sent.size() - 1 - random.nextInt(3)));
        };
        sent.add(cancel);
        unanswered++;
        venue.clients.get(random.nextInt(venue.clients.size())).massCancel(cancel, result -> {
            unanswered--;
            audit.expect(cancel, result);
        });
    }

    /** Now and then it repeats the last end, as a command does after a takeover. That must cancel nothing. */
    private void endDay() {
        daysEnded += daysEnded == 0 || (unanswered == 0 && random.nextInt(4) > 0) ? 1 : 0;
        insist(new Setting.DayEnd(daysEnded, false, 0));
    }

    private void restrictForAWhile() {
        int instrument = anyInstrument();
        List<Setting> pair = switch (random.nextInt(6)) {
            case 0 ->
                List.of(
                        new Setting.Trading(instrument, TradingState.HALTED),
                        new Setting.Trading(instrument, TradingState.OPEN));
            case 1 ->
                List.of(
                        new Setting.Trading(instrument, TradingState.CANCEL_ONLY),
                        new Setting.Trading(instrument, TradingState.OPEN));
            case 2 -> List.of(new Setting.Block(FIRM, true), new Setting.Block(FIRM, false));
            case 3 -> List.of(new Setting.Rate(FIRM, 10), new Setting.Rate(FIRM, 0));
            case 4 -> List.of(new Setting.Limits(instrument, 15, 97, 103), Setting.Limits.widest(instrument));
            // The best offers are below this band, and most bids are too.
            default -> List.of(new Setting.Limits(instrument, 15, 100, 102), Setting.Limits.widest(instrument));
        };
        shardsOf(pair.get(0)).forEach(shard -> {
            unanswered++;
            command(
                    shard,
                    pair.get(0),
                    accepted -> venue.world.after(random.nextLong(400 * MS), () -> insist(shard, pair.get(1))));
        });
    }

    private void insist(Setting setting) {
        shardsOf(setting).forEach(shard -> {
            unanswered++;
            insist(shard, setting);
        });
    }

    private void insist(int shard, Setting setting) {
        command(shard, setting, accepted -> {
            if (accepted) {
                unanswered--;
            } else {
                venue.world.after(50 * MS, () -> insist(shard, setting));
            }
        });
    }

    private void command(int shard, Setting setting, Consumer<Boolean> then) {
        SimulatedReplica target = venue.primaryOf(shard).orElse(venue.replica(venue.anySite(), shard));
        Operator.changeRules(venue, target, List.of(setting), objection -> {
            if (objection.isEmpty()) {
                audit.expect(shard, setting);
            }
            then.accept(objection.isEmpty());
        });
    }

    private IntStream shardsOf(Setting setting) {
        int count = venue.venue.shardCount();
        return setting.isOfFirm() || setting instanceof Setting.DayEnd
                ? IntStream.range(0, count)
                : IntStream.of(Sharding.shardOf(setting.subject(), count));
    }

    private void comeOrGo() {
        if (guarded.isEmpty() || newest().core().isClosed()) {
            guarded.add(venue.newClient(venue.anySite(), FIRST_GUARDED_SESSION + guarded.size(), Cursors.NONE));
            newest().core().cancelOnDisconnect(random.nextLong(500, 1000));
        } else {
            newest().leave();
        }
    }

    private void tradeGuarded() {
        if (!guarded.isEmpty() && !newest().core().isClosed()) {
            newest().submit(trading.newOrder(anyInstrument()), false);
        }
    }

    private SimulatedClient newest() {
        return guarded.get(guarded.size() - 1);
    }

    private int anyInstrument() {
        return random.nextInt(1, SimulatedVenue.INSTRUMENTS + 1);
    }
}
