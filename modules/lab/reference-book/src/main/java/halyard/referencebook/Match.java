package halyard.referencebook;

import halyard.orders.SelfTradeMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One incoming order's way through the other side of the book (G4, I2, T). It changes nothing. */
final class Match {
    private enum Ending {
        NOTHING_IN_REACH,
        FILLED,
        SELF_TRADE,
        TOO_MANY_MEETINGS,
        CORRIDOR
    }

    private final List<Ruling.Trade> trades = new ArrayList<>();
    private final List<Ruling.Cut> cuts = new ArrayList<>();
    private final Makers makers;
    private RestingOrder taker;
    private long nextPriority;

    Match(ReferenceBook book, RestingOrder incoming) {
        makers = new Makers(book.queue(incoming.side().opposite()));
        taker = incoming;
        nextPriority = incoming.priority();
    }

    /** {@code before} is the order as it was open before this step, if it was. */
    Ruling run(Conditions conditions, Claim claim, boolean mayRest, @Nullable RestingOrder before) {
        Ending ending = walk(conditions, claim);
        boolean interrupts = ending == Ending.CORRIDOR;
        Decision decision = switch (ending) {
            case FILLED -> Decision.TRADED;
            case SELF_TRADE -> Decision.CANCELLED_SELF_TRADE;
            case TOO_MANY_MEETINGS -> Decision.CANCELLED_UNFILLED;
            case NOTHING_IN_REACH -> mayRest && !taker.isMarket() ? Decision.RESTED : Decision.CANCELLED_UNFILLED;
            case CORRIDOR -> mayRest ? Decision.RESTED : Decision.CANCELLED_UNFILLED;
        };
        RestingOrder after =
                decision == Decision.RESTED ? taker.withPriority(nextPriority).resting() : taker.withOpen(0);
        return new Ruling(decision, Ruling.changeBetween(before, after), after, trades, cuts, interrupts);
    }

    private Ending walk(Conditions conditions, Claim claim) {
        for (RestingOrder maker = makers.next(); maker != null && !claim.isExceededBy(trades); maker = makers.next()) {
            if (!taker.crosses(maker) || !conditions.band().holds(maker.price())) {
                break;
            }
            if (trades.size() + cuts.size() >= conditions.meetingsLeft()) {
                return Ending.TOO_MANY_MEETINGS;
            }
            if (maker.owner().account() == taker.owner().account() || maker.equals(claim.obstacle())) {
                preventSelfTrade(maker);
                if (taker.open() == 0) {
                    return Ending.SELF_TRADE;
                }
            } else if (!conditions.corridors().holds(maker.price())) {
                return Ending.CORRIDOR;
            } else {
                trade(maker);
                if (taker.open() == 0) {
                    return Ending.FILLED;
                }
            }
        }
        return Ending.NOTHING_IN_REACH;
    }

    private void trade(RestingOrder maker) {
        long quantity = Math.min(taker.open(), maker.shown());
        taker = taker.afterFill(quantity);
        RestingOrder after = maker.afterFill(quantity);
        if (maker.refillsAfter(quantity)) {
            after = after.withPriority(nextPriority++);
            makers.sendToBackOfLevel(after);
        }
        trades.add(new Ruling.Trade(after, maker.price(), quantity, taker.open()));
    }

    private void preventSelfTrade(RestingOrder own) {
        SelfTradeMode mode = taker.instructions().selfTrade();
        long smaller = Math.min(taker.open(), own.open());
        long restingLoses = switch (mode) {
            case CANCEL_INCOMING -> 0;
            case CANCEL_RESTING, CANCEL_BOTH -> own.open();
            case DECREMENT -> smaller;
        };
        long incomingLoses = switch (mode) {
            case CANCEL_RESTING -> 0;
            case CANCEL_INCOMING, CANCEL_BOTH -> taker.open();
            case DECREMENT -> smaller;
        };
        if (restingLoses > 0) {
            RestingOrder after = own.withOpen(own.open() - restingLoses);
            cuts.add(new Ruling.Cut(after, restingLoses, Cause.SELF_TRADE, trades.size()));
        }
        taker = taker.withOpen(taker.open() - incomingLoses);
    }
}
