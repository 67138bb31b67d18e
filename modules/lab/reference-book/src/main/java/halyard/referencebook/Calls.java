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
    /** The opening or closing call that has left the instrument as it is (A9). */
    private Input.@Nullable StartCall finished;
    /** The call under way was to close a day that has ended (A8). */
    private boolean hasLapsed;

    Calls(Market market) {
        this.market = market;
    }

    TradingPhase phase() {
        return heldByBand ? TradingPhase.HELD : phase;
    }

    /** It takes over any other call, so that a close can't be lost to an interruption. A repeat does nothing. */
    void start(Input.StartCall call) {
        closeIfLapsed();
        if (call.equals(finished)) {
            market.decline(Step.Reason.REPEATED_CALL);
        } else if (!call.equals(request)) {
            if (call.kind() != kind()) {
                Uncross.cancelLeftovers(market);
            }
            finished = null;
            request = call;
            timer.start(market.nowMicros(), call.minimumMicros());
            enter(TradingPhase.CALL);
        }
    }

    void interrupt() {
        timer.start(market.nowMicros(), interruptionMicros);
        enter(TradingPhase.VOLATILITY);
    }

    void onStateSet(boolean wasOpen) {
        if (wasOpen != isOpen()) {
            finished = null;
        }
        if (hasLapsed) {
            abandon();
        } else if (!wasOpen && isOpen() && market.isInCall()) {
            timer.restart(market.nowMicros()); // Nobody could enter orders meanwhile.
        }
    }

    void endDay() {
        hasLapsed = kind() == CallKind.CLOSING;
        if (isOpen()) {
            finished = null;
        }
    }

    void onBandWidened() {
        if (heldByBand) {
            enter(phase);
        }
    }

    boolean isDue() {
        boolean runs = phase() == TradingPhase.CALL || phase() == TradingPhase.VOLATILITY;
        return hasLapsed || (runs && isOpen() && timer.isUp(market.nowMicros()));
    }

    void endIfDue() {
        closeIfLapsed();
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

    void force(boolean forVenue) {
        closeIfLapsed();
        if (!market.isInCall() || (forVenue && request == null && phase != TradingPhase.CALL)) {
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
        if (kind() != CallKind.REOPENING) {
            finished = request;
        }
        request = null;
        market.consequences.noteTrades(trades);
        market.consequences.run();
    }

    private void closeIfLapsed() {
        if (hasLapsed) {
            if (request != null && isOpen()) {
                market.shard.settings.set(new Setting.Trading(market.instrument, request.after()));
            }
            abandon();
        }
    }

    private void abandon() {
        Uncross.cancelLeftovers(market);
        if (officialPrices.remove(CallKind.CLOSING) != null) {
            publishOfficial(CallKind.CLOSING, ReferencePrices.NONE, BigInteger.ZERO, market.nowMicros());
        }
        finished = isOpen() ? null : request;
        request = null;
        hasLapsed = false;
        if (market.auctionPrice() == null) {
            enter(TradingPhase.CONTINUOUS);
        } else {
            timer.start(market.nowMicros(), interruptionMicros);
            enter(TradingPhase.CALL);
        }
    }

    private boolean isOpen() {
        return market.state() == TradingState.OPEN;
    }

    private void fixOfficialPrice(@Nullable AuctionPrice auction) {
        long price = auction == null ? market.prices.last : auction.price();
        if (price != ReferencePrices.NONE) {
            publishOfficial(kind(), price, auction == null ? BigInteger.ZERO : auction.volume(), market.nowMicros());
        }
    }

    void publishOfficial(CallKind kind, long price, BigInteger volume, long timeMicros) {
        var official = new Step.OfficialPrice(market.instrument, market.sequence(), kind, price, volume, timeMicros);
        if (price != ReferencePrices.NONE) {
            officialPrices.put(kind, official);
        }
        market.publish(official);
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

    CallKind kind() {
        return request == null ? CallKind.REOPENING : request.kind();
    }

    private static boolean isOutside(Band band, @Nullable AuctionPrice auction) {
        return auction != null && !band.holds(auction.price());
    }
}
