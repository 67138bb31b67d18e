package halyard.referencebook;

import halyard.orders.KeptPrice;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What an operator does to one instrument: a cancel, a bust (B), a change of state or band, a call, or a delisting. */
final class OperatorDesk {
    private final Market market;
    private final Map<Input.Bust, Step.Bust> busts = new HashMap<>();
    private boolean delisted;

    OperatorDesk(Market market) {
        this.market = market;
    }

    /** It works in any state and phase. */
    void cancel(Input.Cancel cancel) {
        RestingOrder order = market.orders.find(cancel.orderId());
        if (order == null) {
            market.decline(Step.Reason.NO_OPEN_ORDER);
        } else {
            market.cancel(order, cancel.cause());
        }
    }

    void bust(Input.Bust request) {
        Execution trade = market.trades.find(request.sequence(), request.index());
        Step.Bust first = busts.get(request);
        if (trade == null) {
            market.decline(Step.Reason.NO_SUCH_TRADE);
        } else if (first != null) {
            market.publish(new Step.RepeatedBust(market.instrument, market.sequence(), first));
        } else {
            for (RestingOrder party : List.of(trade.buyer(), trade.seller())) {
                RestingOrder stillOpen = market.orders.find(party.id());
                if (stillOpen != null) {
                    market.orders.put(stillOpen.afterBust(trade.quantity()));
                }
            }
            market.trades.takeOutOfPositions(trade);
            busts.put(request, market.takeBust(trade));
        }
    }

    void correct(Input.CorrectPrice price) {
        if (price.kept() == KeptPrice.LAST && market.prices.last == price.wrong()) {
            market.prices.last = price.right();
        } else if (price.kept() == KeptPrice.STATIC && market.prices.staticReference == price.wrong()) {
            market.prices.staticReference = price.right();
        } else {
            for (Step.OfficialPrice official : List.copyOf(market.calls.officialPrices.values())) {
                if (KeptPrice.officialOf(official.kind()) == price.kept() && official.price() == price.wrong()) {
                    market.calls.officialPrices.remove(official.kind());
                    market.calls.publishOfficial(
                            official.kind(), price.right(), BigInteger.ZERO, official.timeMicros());
                }
            }
        }
    }

    void delist() {
        if (!delisted) {
            market.shard.settings.set(new Setting.Trading(market.instrument, TradingState.HALTED));
            delisted = true;
            market.sweeps.start(Cause.DELISTING, order -> true);
            market.publish(new Step.Delisting(market.instrument, market.sequence()));
        }
    }

    void startCall(Input.StartCall call) {
        if (delisted) {
            market.decline(Step.Reason.DELISTED);
        } else {
            market.calls.start(call);
        }
    }

    void setState(Setting.Trading trading) {
        if (delisted) {
            market.decline(Step.Reason.DELISTED);
            return;
        }
        boolean wasOpen = market.state() == TradingState.OPEN;
        market.shard.settings.set(trading);
        market.calls.onStateSet(wasOpen);
    }

    void setLimits(Setting.Limits limits) {
        Band before = market.band();
        market.shard.settings.set(limits);
        if (market.band().lowest() < before.lowest() || market.band().highest() > before.highest()) {
            market.calls.onBandWidened();
        }
    }
}
