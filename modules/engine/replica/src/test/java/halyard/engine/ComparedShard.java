package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.resting.OrderFilter;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.events.PublicEvents;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.MarketStatus;
import halyard.orders.Notice;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingPhase;
import halyard.referencebook.Input;
import halyard.referencebook.Market;
import halyard.referencebook.ReferenceBooks;
import halyard.referencebook.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives each input to the reference book, and as a journal entry to the engine, and asserts that their steps agree. */
final class ComparedShard {
    private static final MarketControl.Party NOBODY = new MarketControl.Party(1, 0, ClientId.of("nobody"), 1);

    final ReferenceBooks reference = new ReferenceBooks();

    private final List<String> told = new ArrayList<>();
    private final List<Notice.StateChange> stateChanges = new ArrayList<>();
    private final Map<List<Long>, MarketControl.Bust> trades = new HashMap<>();

    /** What the events have shown of each order, by instrument and order ID. */
    private final Map<List<Long>, Long> shown = new HashMap<>();

    private final Map<Integer, SubscriberBook> published = new HashMap<>();
    private int fillIndex;
    private long groupsEnded;
    private long lastDaysSweep;

    final OfflineShard engine = new OfflineShard(this::onEvent);

    List<Step> apply(long timeMicros, Input input) {
        told.clear();
        stateChanges.clear();
        engine.match(timeMicros, out -> write(input, out));
        List<Step> steps = reference.apply(timeMicros, input);
        assertThat(told)
                .as("%s", input)
                .isEqualTo(steps.stream()
                        .flatMap(step -> StepTexts.of(step).stream())
                        .toList());
        assertThat(groupsEnded).isEqualTo(engine.state.position);
        assertStateChanges(input, steps);
        return steps;
    }

    /** The reference book has no such step. One is due with a delisting, and with a state that is set during a call. */
    private void assertStateChanges(Input input, List<Step> steps) {
        var due = new ArrayList<Integer>();
        steps.stream().filter(Step.Delisting.class::isInstance).forEach(step -> due.add(step.instrument()));
        if (input instanceof Input.Configure configure
                && configure.setting() instanceof Setting.Trading trading
                && steps.stream().noneMatch(Step.Declined.class::isInstance)
                && reference.market(trading.subject()).phase() != TradingPhase.CONTINUOUS) {
            due.add(trading.subject());
        }
        assertThat(stateChanges)
                .as("%s", input)
                .map(Notice.StateChange::instrument)
                .isEqualTo(due);
        for (Notice.StateChange change : stateChanges) {
            assertThat(change.state())
                    .isEqualTo(reference.market(change.instrument()).state());
        }
    }

    void assertSameOrders(int instrument) {
        var orders = new ArrayList<String>();
        engine.state
                .books
                .view(
                        new OrderFilter(1, Integer.MAX_VALUE, new int[] {instrument}),
                        order -> orders.add(StepTexts.of(order)))
                .advance(Integer.MAX_VALUE);
        assertThat(orders.stream().sorted().toList()).isEqualTo(ordersOf(instrument));
        Market market = reference.market(instrument);
        publicBook(instrument).assertShows(market.openOrders());
        MarketStatus status = engine.state.books.statusOf(instrument);
        assertThat(List.of(
                        status.phase(),
                        status.lastPrice(),
                        engine.state.books.rules().stateOf(instrument)))
                .isEqualTo(List.of(market.phase(), market.lastPrice(), market.state()));
    }

    List<String> ordersOf(int instrument) {
        return reference.market(instrument).openOrders().stream()
                .map(StepTexts::of)
                .sorted()
                .toList();
    }

    private SubscriberBook publicBook(int instrument) {
        return published.computeIfAbsent(instrument, absent -> new SubscriberBook());
    }

    private void onEvent(EventReader event) {
        assertThat(event.position).isEqualTo(groupsEnded + 1);
        groupsEnded += event.endsGroup ? 1 : 0;
        if (event.kind == EventKind.CONTROL && event.control instanceof Notice.StateChange change) {
            stateChanges.add(change);
        }
        if (PublicEvents.isSequenced(event)) {
            publicBook(event.action.instrument).onEvent(event);
        }
        String text = StepTexts.of(event);
        if (text != null) {
            told.add(text);
        }
        if (event.kind == EventKind.ACTION) {
            fillIndex = 0;
            follow(event, event.result.orderId, event.result.openQuantity, event.result.details);
        } else if (event.kind == EventKind.CUT) {
            follow(event, event.cut.order.orderId, event.cut.order.openQuantity, event.cut.order.details);
        } else if (event.kind == EventKind.FILL) {
            follow(event, event.fill.makerOrderId, event.fill.makerOpenQuantity, event.fill.makerDetails);
            trades.put(
                    List.of((long) event.action.instrument, event.result.sequence, (long) fillIndex),
                    event.bustOfFill(fillIndex));
            fillIndex++;
        }
    }

    private void follow(EventReader event, long orderId, long open, OrderDetails details) {
        Long before = shown.put(List.of((long) event.action.instrument, orderId), details.shownOf(open));
        if (details.exists) {
            assertThat(details.shownBefore).as("shown before %s", told).isEqualTo(before == null ? 0 : before);
        }
    }

    private void write(Input input, ByteWriter out) {
        Action action = actionOf(input);
        if (action != null) {
            assertThat(action.problem()).isNull();
            action.write(out);
            return;
        }
        if (input instanceof Input.EndOfDay) {
            // The last day's sweep lasts until now, since the reference book may still owe its cancels.
            new Control.EndSweep(lastDaysSweep).write(out);
            lastDaysSweep = engine.state.position + 2;
        }
        controlOf(input).write(out);
    }

    /** Null if it is a control. */
    static @Nullable Action actionOf(Input input) {
        var action = new Action();
        if (input instanceof Input.Order order) {
            action.set(order.action());
            action.setTerms(order.terms());
        } else if (input instanceof Input.Quote quote) {
            setQuote(quote, action);
        } else {
            return null;
        }
        return action;
    }

    private static void setQuote(Input.Quote quote, Action action) {
        action.instrument = quote.instrument();
        action.account = quote.owner().account();
        action.session = quote.owner().session();
        action.clientId.set(quote.owner().name());
        action.timeInForce = TimeInForce.DAY;
        action.reservation = quote.isReserved();
        action.price = quote.bid();
        action.quantity = quote.bidSize();
        var terms = new OrderTerms();
        terms.quote = true;
        terms.offerPrice = quote.offer();
        terms.offerQuantity = quote.offerSize();
        action.setTerms(terms);
    }

    Control controlOf(Input input) {
        if (input instanceof Input.OfInstrument named) {
            return controlOf(named.instrument(), named);
        } else if (input instanceof Input.EndOfDay) {
            return engine.state.books.rules().lastDayEnd().next();
        } else if (input instanceof Input.LimitRisk row) {
            Input.RiskLimit limit = row.limit();
            return new MarketControl.LimitRisk(
                    MarketControl.Authority.valueOf(row.by().name()),
                    row.firm(),
                    row.account(),
                    row.instrument(),
                    limit == null ? null : new MarketControl.RiskLimit(limit.maxLong(), limit.maxShort()));
        } else if (input instanceof Input.BlockAccount block) {
            return new MarketControl.BlockAccount(
                    MarketControl.Authority.valueOf(block.by().name()), 1, block.account(), block.blocked());
        }
        return input instanceof Input.PullQuotes pull
                ? new MarketControl.PullQuotes(pull.account())
                : ((Input.Configure) input).setting();
    }

    private Control controlOf(int instrument, Input input) {
        if (input instanceof Input.StartCall call) {
            return new MarketControl.StartCall(instrument, call.kind(), call.minimumMicros(), call.after(), false);
        } else if (input instanceof Input.ForceUncross uncross) {
            return new MarketControl.Uncross(instrument, uncross.forVenue());
        } else if (input instanceof Input.SetCorridor width) {
            return new MarketControl.SetCorridor(instrument, width.corridor(), width.basisPoints());
        } else if (input instanceof Input.SetLastPrice last) {
            return new MarketControl.SetLastPrice(instrument, last.price());
        } else if (input instanceof Input.SetStaticReference price) {
            return new MarketControl.SetStaticReference(instrument, price.price());
        } else if (input instanceof Input.CorrectPrice price) {
            return new MarketControl.CorrectPrice(instrument, price.kept(), price.wrong(), price.right());
        } else if (input instanceof Input.SetInterruption length) {
            return new MarketControl.SetInterruption(instrument, length.minimumMicros());
        } else if (input instanceof Input.Protect set) {
            return new MarketControl.Protect(
                    instrument, set.account(), set.windowMicros(), set.maxVolume(), set.maxNet(), set.freezeMicros());
        } else if (input instanceof Input.Unfreeze reset) {
            return new MarketControl.Unfreeze(instrument, reset.account());
        } else if (input instanceof Input.DrawEnd draw) {
            return new MarketControl.DrawEnd(instrument, draw.draw(), draw.extraMicros());
        } else if (input instanceof Input.Bust bust) {
            return trades.getOrDefault(
                    List.of((long) instrument, bust.sequence(), (long) bust.index()),
                    new MarketControl.Bust(instrument, Long.MAX_VALUE, 0, 1, 1, 1, 1, Side.BUY, NOBODY, NOBODY));
        } else if (input instanceof Input.Cancel cancel) {
            return reference.market(instrument).openOrders().stream()
                    .filter(order -> order.id() == cancel.orderId())
                    .map(order -> new MarketControl.Cancel(
                            instrument, order.owner().account(), order.owner().name(), order.id()))
                    .findAny()
                    .orElse(new MarketControl.Cancel(instrument, 1, NOBODY.id(), 0));
        }
        return input instanceof Input.Delist
                ? new MarketControl.Delist(instrument)
                : new MarketControl.Tick(instrument);
    }
}
