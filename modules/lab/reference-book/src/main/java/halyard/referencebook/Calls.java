package halyard.referencebook;

import halyard.orders.CallKind;
import halyard.orders.Setting;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Every change of an instrument's phase: how a call begins, is extended or held, and ends (A6, A7, V3, V4). */
final class Calls {
    final CallTimer timer = new CallTimer();
    final Map<CallKind, Step.OfficialPrice> officialPrices = new EnumMap<>(CallKind.class);
    long interruptionMicros = TimeUnit.MINUTES.toMicros(2);

    private final Market market;
    private TradingPhase phase = TradingPhase.CONTINUOUS;
    private boolean heldByBand;
    /** Null unless the call under way is an operator's. */
    private Input.@Nullable StartCall request;

    Calls(Market market) {
        this.market = market;
    }

    TradingPhase phase() {
        return heldByBand ? TradingPhase.HELD : phase;
    }

    /** It takes over any other call, so that a close can't be lost to an interruption. A repeat does nothing. */
    void start(Input.StartCall call) {
        if (!call.equals(request)) {
            request = call;
            timer.start(market.nowMicros(), call.minimumMicros());
            enter(TradingPhase.CALL);
        }
    }

    void interrupt() {
        timer.start(market.nowMicros(), interruptionMicros);
        enter(TradingPhase.VOLATILITY);
    }

    /** Nobody could enter orders meanwhile, so a call has its whole time again. */
    void onReopened() {
        if (market.isInCall()) {
            timer.restart(market.nowMicros());
        }
    }

    void onBandWidened() {
        if (heldByBand) {
            enter(phase);
        }
    }

    boolean isDue() {
        boolean runs = phase() == TradingPhase.CALL || phase() == TradingPhase.VOLATILITY;
        return runs && market.state() == TradingState.OPEN && timer.isUp(market.nowMicros());
    }

    void endIfDue() {
        if (!isDue()) {
            return;
        }
        AuctionPrice auction = market.auctionPrice();
        if (isOutside(market.band(), auction)) {
            heldByBand = true;
            announce();
        } else if (phase == TradingPhase.CALL && isOutside(market.prices.corridors(), auction)) {
            interrupt();
        } else if (phase == TradingPhase.VOLATILITY && isOutside(market.prices.wideCorridor(), auction)) {
            enter(TradingPhase.HELD);
        } else {
            uncross(auction);
        }
    }

    void force() {
        if (!market.isInCall()) {
            return;
        }
        AuctionPrice auction = market.auctionPrice();
        if (market.state() != TradingState.OPEN) {
            market.decline(Step.Reason.NOT_OPEN);
        } else if (isOutside(market.band(), auction)) {
            market.decline(Step.Reason.PRICE_OUTSIDE_BAND);
        } else {
            uncross(auction);
        }
    }

    private void uncross(@Nullable AuctionPrice auction) {
        List<Execution> trades = List.of();
        if (auction != null) {
            trades = new Uncross(market.orders.book, auction.price()).trade(market);
            market.prices.staticReference = auction.price();
        }
        Uncross.cancelLeftovers(market);
        fixOfficialPrice(auction);
        if (request != null) {
            market.shard.settings.set(new Setting.Trading(market.instrument, request.after()));
        }
        enter(TradingPhase.CONTINUOUS);
        request = null;
        market.consequences.noteTrades(trades);
        market.consequences.run();
    }

    private void fixOfficialPrice(@Nullable AuctionPrice auction) {
        long price = auction == null ? market.prices.last : auction.price();
        if (price != ReferencePrices.NONE) {
            BigInteger volume = auction == null ? BigInteger.ZERO : auction.volume();
            var official = new Step.OfficialPrice(
                    market.instrument, market.sequence(), kind(), price, volume, market.nowMicros());
            officialPrices.put(kind(), official);
            market.publish(official);
        }
    }

    private void enter(TradingPhase next) {
        phase = next;
        heldByBand = false;
        announce();
    }

    private void announce() {
        market.indicatives.onPhaseChange();
        market.publish(new Step.PhaseChange(market.instrument, market.sequence(), phase(), kind(), market.state()));
    }

    private CallKind kind() {
        return request == null ? CallKind.REOPENING : request.kind();
    }

    private static boolean isOutside(Band band, @Nullable AuctionPrice auction) {
        return auction != null && !band.holds(auction.price());
    }
}
