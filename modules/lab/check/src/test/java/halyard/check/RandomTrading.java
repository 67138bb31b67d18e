package halyard.check;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** Random actions from a few accounts at a few prices, so that they trade, collide and reuse IDs often. */
final class RandomTrading {
    static final int FOREIGN_SESSION = 99;

    private final ScriptedVenue venue;
    private final SplittableRandom random;
    private final List<Action> past = new ArrayList<>();

    RandomTrading(ScriptedVenue venue, long seed) {
        this.venue = venue;
        random = new SplittableRandom(seed);
    }

    /** Clients trade, are rejected, lose connections with attempts in flight, and resubmit with other terms. */
    void run(List<ScriptedClient> clients, List<ScriptedClient> subscribers, int steps, boolean withOthers) {
        for (int i = 0; i < steps; i++) {
            ScriptedClient client = pick(clients);
            if (!client.isConnected()) {
                client.connect(true, false);
            }
            Action action = next();
            switch (random.nextInt(24)) {
                case 0 -> {
                    client.attempt(action);
                    client.reject();
                }
                case 1 -> {
                    client.attempt(action);
                    client.unknown();
                    perhapsSequence(client.session, action);
                }
                case 2 -> {
                    client.attempt(action);
                    client.disconnect();
                    perhapsSequence(client.session, action);
                }
                case 3 -> subscribers.stream().skip(random.nextInt(4)).limit(1).forEach(this::toggle);
                case 4 -> venue.heartbeats();
                case 5 -> venue.epoch += random.nextInt(2);
                default -> {
                    if (withOthers && random.nextInt(5) == 0) {
                        perhapsSequence(FOREIGN_SESSION, action);
                    } else {
                        venue.send(client, action);
                    }
                }
            }
        }
        venue.heartbeats();
    }

    void runOthers(int steps) {
        for (int i = 0; i < steps; i++) {
            perhapsSequence(FOREIGN_SESSION, next());
        }
    }

    Action next() {
        var action = new Action();
        action.account = 1 + random.nextInt(4);
        action.instrument = 1 + random.nextInt(3);
        action.clientId.setText(
                random.nextInt(4) == 0 ? new UUID(random.nextLong(), random.nextLong()).toString() : "o" + past.size());
        if (!past.isEmpty() && random.nextInt(10) < 6) {
            Action earlier = pick(past.subList(Math.max(0, past.size() - 30), past.size()));
            if (random.nextInt(5) == 0) {
                action.set(earlier);
            } else {
                action.account = earlier.account;
                action.instrument = earlier.instrument;
                action.kind =
                        pick(List.of(ActionKind.CANCEL, ActionKind.REDUCE, ActionKind.REPLACE, ActionKind.REPLACE));
                // Now and then an ID that is yet to come, or the action's own.
                action.refId.setText(
                        random.nextInt(5) == 0 ? "o" + (past.size() + random.nextInt(4)) : earlier.clientId.toString());
            }
        }
        action.side = pick(List.of(Side.values()));
        action.timeInForce = random.nextBoolean() ? TimeInForce.GTC : pick(List.of(TimeInForce.values()));
        boolean market = action.kind == ActionKind.NEW && !action.timeInForce.isPostOnly() && random.nextInt(20) == 0;
        action.price = market ? Action.MARKET_PRICE : 100L + random.nextInt(5);
        action.quantity = 1L + random.nextInt(20);
        past.add(action);
        return action;
    }

    private void perhapsSequence(int session, Action action) {
        if (random.nextInt(3) > 0 && !venue.knows(action)) {
            venue.sequence(session, action);
        }
    }

    private void toggle(ScriptedClient subscriber) {
        if (subscriber.isConnected()) {
            subscriber.disconnect();
        } else {
            subscriber.connect(true, false);
        }
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
