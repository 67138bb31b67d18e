package halyard.flow;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;

/**
 * Flow like a real venue's. Each row comes back to an order whose time is up, or else makes a new one. Every order that
 * rests is cancelled in the end, filled or not, unless the mix has more than enough takers for it. So books stay bounded.
 */
final class TradingFlow implements FlowSource {
    private static final int TAKER_REACH_TICKS = 50;
    /** Above this rate orders live for fewer seconds, so that memory stays the same. */
    private static final int MAX_LIFETIME_RATE = Profile.SPIKE_RATE;

    private static final int SPARE_ORDERS = 64;

    private final SplittableRandom random;
    private final Mix mix;
    private final Pacer pacer;
    private final Market market;
    private final Traders traders;
    private final LiveOrders liveOrders;
    private final Overlay overlay;
    private final int peakRate;
    private final long hotChangeRow;
    private final int parts;
    private int othersRows;
    private long rows;
    /** Without those of the overlay. */
    private long tradingRows;

    /** The parts of a profile take its times in turn and share its hot instruments. Each has its own orders and IDs. */
    TradingFlow(Profile profile, int part, int parts) {
        this.parts = parts;
        othersRows = part;
        Profile own = profile.ofPart(part);
        mix = profile.mix();
        peakRate = profile.peak().rate();
        pacer = new Pacer(profile.schedule(), profile.even(), new SplittableRandom(profile.seed()).split());
        random = new SplittableRandom(own.seed());
        market = new Market(profile, profile.hotShare(), random.split().split());
        traders = new Traders(own, '-', random.split());
        int rate = lifetimeRate(peakRate);
        liveOrders = new LiveOrders(rate + SPARE_ORDERS, rate * Mix.LONGEST_WAIT_SECONDS, traders.idWords());
        overlay = switch (profile.course()) {
            case STEADY, FILL -> Overlay.NONE;
            case CANCEL_STORM -> new CancelStorm(profile, own, traders, random.split());
            case RESUBMIT_STORM -> new ResubmitStorm(profile, parts, random.split());
            case SWEEPS -> new Sweeps(Sweeps.Rhythm.SLOW, profile, part, parts, traders, random.split());
            case CANCELS_AND_SWEEPS ->
                new Sweeps(Sweeps.Rhythm.QUICK, profile, part, parts, traders, random.split())
                        .then(new LateCancels(profile, parts, traders, random.split()))
                        .then(new CancelStorm(profile, own, traders, random.split()));
            case RESUBMITS_AND_SWEEPS ->
                new Sweeps(Sweeps.Rhythm.QUICK, profile, part, parts, traders, random.split())
                        .then(new DeepBooks(profile, own, random.split()))
                        .then(new ResubmitStorm(profile, parts, random.split()));
            case STOPS_AND_ICEBERGS -> new StopsAndIcebergs(random.split());
            case MASS_QUOTES -> new MassQuotes(profile.scope(), traders, random.split());
        };
        hotChangeRow = profile.rowsBeforeMidPeak() / parts;
    }

    @Override
    public boolean next(FlowRow row) {
        for (int i = 0; i <= othersRows; i++) {
            if (!pacer.next(row)) {
                return false;
            }
        }
        othersRows = parts - 1;
        if (rows++ == hotChangeRow) {
            market.changeHotInstrument();
        }
        row.line = rows + 1;
        row.resubmission = false;
        row.action.clearTerms();
        if (overlay.takes(row)) {
            return true;
        }
        row.action.timeInForce = TimeInForce.GTC;
        if (liveOrders.takeDue(++tradingRows, row.action)) {
            revisit(row);
        } else {
            enter(row);
        }
        overlay.onTrading(row);
        return true;
    }

    private void enter(FlowRow row) {
        Action action = row.action;
        action.kind = ActionKind.NEW;
        action.account = traders.drawAccount();
        action.instrument = market.drawInstrument();
        action.side = market.drawSide();
        action.quantity = market.drawQuantity();
        action.refId.clear();
        traders.sign(row);
        double choice = random.nextDouble();
        Mix.Entries entries = mix.entries();
        if (choice < entries.marketBelow()) {
            boolean limited = choice < entries.fokBelow();
            action.timeInForce = limited && choice >= entries.iocBelow() ? TimeInForce.FOK : TimeInForce.IOC;
            action.price = limited ? priceBehindMid(row, -TAKER_REACH_TICKS) : Action.MARKET_PRICE;
            action.quantity *= mix.takerSize();
        } else if (choice >= entries.postBelow() && choice < entries.leftBelow()) {
            action.price = priceBehindMid(row, 1);
        } else {
            action.timeInForce = choice < entries.postBelow() ? TimeInForce.POST : TimeInForce.GTC;
            action.price = drawPassivePrice(row);
            comeBackLater(action.clientId, action);
        }
    }

    private void revisit(FlowRow row) {
        Action action = row.action;
        traders.sign(row);
        double choice = random.nextDouble();
        if (choice < mix.returns().replaceBelow()) {
            action.kind = ActionKind.REPLACE;
            if (random.nextInt(4) == 0) {
                action.quantity = market.drawQuantity();
            } else {
                action.price = drawPassivePrice(row);
            }
            comeBackLater(action.refId, action);
        } else if (choice < mix.returns().reduceBelow() && action.quantity > 1) {
            action.kind = ActionKind.REDUCE;
            long cut = action.quantity / 2;
            action.quantity -= cut;
            comeBackLater(action.refId, action);
            action.quantity = cut;
            action.price = 0;
        } else {
            action.kind = ActionKind.CANCEL;
            action.quantity = 0;
            action.price = 0;
        }
        action.side = Side.BUY;
    }

    /** The wait is counted in rows, so that a burst has the same mix as the rest. */
    private void comeBackLater(ClientId name, Action action) {
        long waitRows = (long) (mix.waitSeconds().draw(random) * lifetimeRate(Math.min(pacer.rate(), peakRate)));
        liveOrders.add(name, action, tradingRows + waitRows);
    }

    private int lifetimeRate(int rate) {
        return Math.max(1, Math.min(rate, MAX_LIFETIME_RATE) / parts);
    }

    private long drawPassivePrice(FlowRow row) {
        return priceBehindMid(row, (long) mix.ticksFromMid().draw(random));
    }

    private static long priceBehindMid(FlowRow row, long ticks) {
        return Market.mid(row.action.instrument, row.timeMicros) + (row.action.side == Side.BUY ? -ticks : ticks);
    }
}
