package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Every instrument's book, behind the same call as the engine's. Plain and slow, to be compared with. */
public final class ReferenceBooks {
    private record Name(int account, ClientId id) {}

    private static final class Market {
        final ReferenceBook book = new ReferenceBook();
        final Map<Name, Long> orderIds = new HashMap<>();
        long sequence;
    }

    private final Map<Integer, Market> markets = new HashMap<>();

    private final ReferenceRules settings = new ReferenceRules();

    public void set(Setting setting) {
        settings.set(setting);
    }

    /** Matches a well-formed action with a new client ID, whose {@link Action#reservation} the caller has decided. */
    public void apply(Action action, Result result, Consumer<Fill> fills) {
        Market market = markets.computeIfAbsent(action.instrument, instrument -> new Market());
        long sequence = ++market.sequence;
        RestingOrder named = null;
        if (action.hasRef()) {
            named = market.book.find(market.orderIds.getOrDefault(new Name(action.account, action.refId), 0L));
        } else {
            market.orderIds.put(new Name(action.account, action.clientId.copy()), sequence);
        }
        var rules = new MatchingRules(market.book).within(settings.bandOf(action.instrument));
        Ruling ruling = rules.decide(action, sequence, named, settings.refusal(action));
        market.book.carryOut(ruling);
        describe(ruling, sequence, result);
        ruling.trades().forEach(trade -> fills.accept(fillOf(trade)));
    }

    /** The resting orders on one side of an instrument's book, in the order in which they would trade. */
    public List<RestingOrder> orders(int instrument, Side side) {
        Market market = markets.get(instrument);
        return market == null ? List.of() : List.copyOf(market.book.queue(side));
    }

    private static void describe(Ruling ruling, long sequence, Result result) {
        RestingOrder order = ruling.order();
        result.outcome = ruling.outcome();
        result.change = ruling.change();
        result.sequence = sequence;
        result.orderId = order == null ? 0 : order.id();
        result.side = order == null ? Side.BUY : order.side();
        result.openQuantity = order == null ? 0 : order.open();
        result.filledQuantity = order == null ? 0 : order.filled();
        result.fillCount = ruling.trades().size();
        long traded = ruling.trades().stream().mapToLong(Ruling.Trade::quantity).sum();
        result.filledBefore = traded == 0 ? 0 : result.filledQuantity - traded;
    }

    private static Fill fillOf(Ruling.Trade trade) {
        RestingOrder maker = trade.maker();
        var fill = new Fill();
        fill.price = maker.price();
        fill.quantity = trade.quantity();
        fill.makerOrderId = maker.id();
        fill.makerAccount = maker.owner().account();
        fill.makerSession = maker.owner().session();
        fill.makerId.set(maker.owner().name());
        fill.makerOpenQuantity = maker.open();
        fill.makerFilledQuantity = maker.filled();
        return fill;
    }
}
