package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One instrument. It hands each input to the rule that it concerns, and numbers the steps. Its public methods only read. */
public final class Market {
    final int instrument;
    final ShardState shard;
    final OpenOrders orders = new OpenOrders();
    final Trades trades = new Trades();
    final ReferencePrices prices = new ReferencePrices();
    final Protection protection = new Protection();
    final Refusals refusals = new Refusals(this);
    final Consequences consequences = new Consequences(this);
    final Calls calls = new Calls(this);
    final Indicatives indicatives = new Indicatives(this);
    final Quotes quotes = new Quotes(this);
    final Sweeps sweeps = new Sweeps(this);
    final OperatorDesk desk = new OperatorDesk(this);

    private long sequence;
    private long meetingsLeft;

    Market(int instrument, ShardState shard) {
        this.instrument = instrument;
        this.shard = shard;
    }

    /** The last sequence number that was taken. */
    public long sequence() {
        return sequence;
    }

    public TradingPhase phase() {
        return calls.phase();
    }

    public TradingState state() {
        return shard.settings.stateOf(instrument);
    }

    /** 0 if there is none. */
    public long lastPrice() {
        return prices.last;
    }

    /** What an uncross would give now, or null if nothing would trade. */
    public @Nullable AuctionPrice auctionPrice() {
        return AuctionPrice.of(orders.book, prices.last);
    }

    /** That of the latest call of this kind. */
    public Step.@Nullable OfficialPrice officialPrice(CallKind kind) {
        return calls.officialPrices.get(kind);
    }

    /** Resting and parked, by order ID. */
    public List<RestingOrder> openOrders() {
        return orders.all();
    }

    /** An account's long use for {@link Side#BUY}, and its short use for {@link Side#SELL} (R2). */
    public BigInteger use(int account, Side side) {
        return trades.position(account, side).add(orders.openTotal(account, side));
    }

    /** The number of the {@link Input.DrawEnd} that a call waits for. */
    public OptionalLong awaitedDraw() {
        return isInCall() ? calls.timer.awaitedDraw() : OptionalLong.empty();
    }

    /** Whether an {@link Input.Tick} would do something even if the clock stood still. */
    public boolean isTickDue() {
        return orders.nextToExpire(nowMicros()) != null || calls.isDue() || indicatives.isDue();
    }

    /** What sweeps have yet to cancel. Until then those orders can trade. */
    public List<Input.Cancel> owedCancels() {
        return sweeps.owed();
    }

    void apply(Input.OfInstrument input) {
        meetingsLeft = Result.MAX_MEETINGS;
        expireDueOrders();
        if (input instanceof Input.Order order) {
            act(order.action(), order.terms());
        } else if (input instanceof Input.Quote quote) {
            quotes.enter(quote);
        } else if (input instanceof Input.Tick) {
            calls.endIfDue();
            indicatives.publishIfDue();
        } else if (input instanceof Input.StartCall call) {
            desk.startCall(call);
        } else if (input instanceof Input.DrawEnd draw) {
            calls.timer.onDraw(draw);
        } else if (input instanceof Input.ForceUncross uncross) {
            calls.force(uncross.forVenue());
        } else if (input instanceof Input.Cancel cancel) {
            desk.cancel(cancel);
        } else if (input instanceof Input.Bust bust) {
            desk.bust(bust);
        } else if (input instanceof Input.Delist) {
            desk.delist();
        } else {
            set(input);
        }
    }

    private void set(Input.OfInstrument input) {
        if (input instanceof Input.SetCorridor width) {
            prices.setWidth(width.corridor(), width.basisPoints());
        } else if (input instanceof Input.SetLastPrice last) {
            prices.last = last.price();
        } else if (input instanceof Input.SetStaticReference reference) {
            prices.staticReference = reference.price();
        } else if (input instanceof Input.CorrectPrice price) {
            desk.correct(price);
        } else if (input instanceof Input.SetInterruption interruption) {
            calls.interruptionMicros = interruption.minimumMicros();
        } else if (input instanceof Input.Protect setting) {
            protection.set(setting);
        } else if (input instanceof Input.Unfreeze reset) {
            protection.unfreeze(reset.account());
        } else {
            throw new IllegalArgumentException("no rule takes " + input);
        }
    }

    private void act(Action action, OrderTerms terms) {
        Instructions instructions = Instructions.of(action.timeInForce, terms);
        RestingOrder named = action.hasRef() ? orders.named(action.account, action.refId) : null;
        Decision refusal = refusals.of(action, terms, instructions, named);
        consequences.takeAndNote(Cause.ACTION, rules().decide(action, instructions, nextSequence(), named, refusal));
        consequences.run();
    }

    void expireDueOrders() {
        for (var due = orders.nextToExpire(nowMicros()); due != null; due = orders.nextToExpire(nowMicros())) {
            cancel(due, Cause.EXPIRY);
        }
    }

    void cancel(RestingOrder order, Cause cause) {
        take(cause, Ruling.ending(Decision.CANCELLED, order));
    }

    /** Carries a ruling out as the next step, and returns its trades. */
    List<Execution> take(Cause cause, Ruling ruling) {
        orders.carryOut(ruling);
        meetingsLeft -= cause == Cause.UNCROSS ? 0 : ruling.meetings();
        shard.steps.add(new Step.OfOrder(instrument, ++sequence, cause, ruling));
        return trades.add(sequence, ruling);
    }

    Step.Bust takeBust(Execution trade) {
        var bust = new Step.Bust(instrument, ++sequence, trade);
        shard.steps.add(bust);
        return bust;
    }

    void publish(Step.Notice notice) {
        shard.steps.add(notice);
    }

    void decline(Step.Reason reason) {
        publish(new Step.Declined(instrument, sequence, reason));
    }

    MatchingRules rules() {
        return new MatchingRules(
                orders.book, Claim.NONE, new Conditions(band(), prices.corridors(), isInCall(), meetingsLeft));
    }

    boolean isInCall() {
        return phase() != TradingPhase.CONTINUOUS;
    }

    Band band() {
        return shard.settings.bandOf(instrument);
    }

    long nextSequence() {
        return sequence + 1;
    }

    long nowMicros() {
        return shard.nowMicros;
    }
}
